import assert from 'node:assert/strict';
import { execFileSync, spawnSync } from 'node:child_process';
import { randomBytes } from 'node:crypto';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, describe, test } from 'node:test';
import { verifySchnorr } from 'tiny-secp256k1';
import { DevCluster } from '../cluster/dev-cluster.ts';
import type { VaultKey } from './frost.ts';
import { deriveTaprootOutput } from './taproot.ts';

const OPERATOR_COUNT = 40;
/** The DER SubjectPublicKeyInfo prefix of an Ed25519 key (RFC 8410). */
const ED25519_DER_PREFIX = '302a300506032b6570032100';

function verifyWithOpenSsl(directory: string, publicKey: string, message: Uint8Array, signature: Uint8Array): boolean {
  writeFileSync(join(directory, 'key.der'), Buffer.from(ED25519_DER_PREFIX + publicKey, 'hex'));
  writeFileSync(join(directory, 'message.bin'), message);
  writeFileSync(join(directory, 'signature.bin'), signature);
  const args = 'pkeyutl -verify -pubin -keyform DER -inkey key.der -rawin -in message.bin -sigfile signature.bin';
  const { error, status } = spawnSync('openssl', args.split(' '), { cwd: directory });
  assert.ifError(error);
  return status === 0;
}

test('the Taproot address matches the first receiving address of BIP 86', () => {
  const { address } = deriveTaprootOutput('03cc8a4bc64d897bddc5fbc2f670f7a8ba0b386779106cf1223c6fc5d7cd6fc115');
  assert.equal(address, 'bc1p5cyxnuxmeuwuvkwfem96lqzszd02n6xdcjrs20cac6yqjjwudpxqkedrcr');
});

describe('exported shares sign with FROST', { timeout: 900_000 }, () => {
  let cluster: DevCluster;
  before(async () => {
    cluster = await DevCluster.startCluster(OPERATOR_COUNT);
  });
  after(() => cluster?.stopCluster());

  /** Signs with the operators called signerNames, and verifies under the public key of issuedKey. */
  async function checkSignature(issuedKey: VaultKey, currentKey: VaultKey, signerNames: string[]): Promise<void> {
    const configFiles = await Promise.all(signerNames.map((name) => cluster.findConfigFile(name)));
    const message = randomBytes(32);
    const keyFile = join(cluster.directory, 'key.json');
    const messageFile = join(cluster.directory, 'message.bin');
    writeFileSync(keyFile, JSON.stringify(currentKey));
    writeFileSync(messageFile, message);
    const signature = execFileSync('npx', ['tsx', 'signing/command.ts', keyFile, messageFile, ...configFiles], {
      cwd: new URL('..', import.meta.url),
      env: { ...process.env, KEYFORGE_PROGRAM: cluster.program },
    });
    const verifySignature = (signed: Uint8Array): boolean =>
      issuedKey.curve === 'ed25519'
        ? verifyWithOpenSsl(cluster.directory, issuedKey.public_key, signed, signature)
        : verifySchnorr(signed, deriveTaprootOutput(issuedKey.public_key).outputKey, signature);
    assert.equal(verifySignature(message), true);
    assert.equal(verifySignature(randomBytes(32)), false);
  }

  for (const curve of ['ed25519', 'secp256k1']) {
    test(`${curve}, before and after a reshare`, async () => {
      const vaultId = `signing-${curve}`;
      const issued = await cluster.runClientCommand<VaultKey>('key', 'create', vaultId, '--curve', curve);
      await checkSignature(issued, issued, issued.committee.slice(0, issued.threshold));

      await cluster.runClientCommand<unknown>('key', 'reshare', vaultId);
      const reshared = await cluster.runClientCommand<VaultKey>('key', 'get', vaultId);
      assert.equal(reshared.public_key, issued.public_key);
      assert.notDeepEqual(reshared.commitments, issued.commitments);
      await checkSignature(issued, reshared, reshared.committee.slice(-reshared.threshold));
    });
  }
});

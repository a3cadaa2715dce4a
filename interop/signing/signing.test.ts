// Independent libraries build transactions, a running cluster signs them, and the libraries verify the result.
import assert from 'node:assert/strict';
import { createPublicKey, generateKeyPairSync, randomBytes, verify } from 'node:crypto';
import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, describe, test } from 'node:test';
import { schnorr, secp256k1 } from '@noble/curves/secp256k1.js';
import { bytesToHex, hexToBytes } from '@noble/curves/utils.js';
import { keccak_256 } from '@noble/hashes/sha3.js';
import { SigHash, Transaction, p2tr, p2tr_pk, p2wpkh } from '@scure/btc-signer';
import * as solana from 'micro-sol-signer';
import { verifySchnorr } from 'tiny-secp256k1';
import { parseGenesis } from '../checker/files.ts';
import { verifyPins } from '../checker/pins.ts';
import { DevCluster } from '../cluster/dev-cluster.ts';

const OPERATOR_COUNT = 40;
const SIGNATURE_SIZE = 64;

describe('the cluster signs transactions', { timeout: 900_000 }, () => {
  let cluster: DevCluster;
  let spendingKeyFile: string;

  before(async () => {
    cluster = await DevCluster.startCluster(OPERATOR_COUNT);
    spendingKeyFile = join(cluster.directory, 'spending.pem');
    const { privateKey } = generateKeyPairSync('ec', { namedCurve: 'P-256' });
    writeFileSync(spendingKeyFile, privateKey.export({ type: 'sec1', format: 'pem' }), { mode: 0o600 });
    await cluster.runClientCommand<unknown>('spending-key', 'enroll', spendingKeyFile);
  });
  after(() => cluster?.stopCluster());

  async function createKey(vaultId: string, curve: string): Promise<Uint8Array> {
    const key = await cluster.runClientCommand<{ public_key: string }>('key', 'create', vaultId, '--curve', curve);
    return hexToBytes(key.public_key);
  }

  async function signMessage(vaultId: string, message: Uint8Array, ...flags: string[]) {
    const signed = await cluster.runClientCommand<{ signature: string; public_key: string }>(
      'sign', vaultId, '--message', bytesToHex(message), '--spending-key', spendingKeyFile, ...flags);
    return { signature: hexToBytes(signed.signature), publicKey: signed.public_key };
  }

  /** Spends `output` by its key path, and has libsecp256k1 verify the serialized transaction. */
  async function checkTaprootSpend(vaultId: string, output: { script: Uint8Array }, ...flags: string[]): Promise<void> {
    const { script } = output;
    const amount = 100_000n;
    const computeSighash = (spend: Transaction) => spend.preimageWitnessV1(0, [script], SigHash.DEFAULT, [amount]);
    const spend = new Transaction();
    spend.addInput({ txid: randomBytes(32), index: 0, witnessUtxo: { script, amount } });
    spend.addOutput({ script, amount: amount - 500n });
    const { signature, publicKey } = await signMessage(vaultId, computeSighash(spend), '--taproot', ...flags);
    spend.updateInput(0, { tapKeySig: signature });
    spend.finalize();

    const parsed = Transaction.fromRaw(spend.extract());
    const [witness] = parsed.getInput(0).finalScriptWitness ?? [];
    const outputKey = script.subarray(2);
    assert.equal(publicKey, bytesToHex(outputKey));
    assert.ok(witness !== undefined && verifySchnorr(computeSighash(parsed), outputKey, witness));
    assert.equal(verifySchnorr(randomBytes(32), outputKey, witness), false);
  }

  test('a Taproot spend, before and after a reshare, and with a script tree', async () => {
    const internalKey = (await createKey('bitcoin', 'secp256k1')).subarray(1);
    await checkTaprootSpend('bitcoin', p2tr(internalKey));
    await cluster.runClientCommand<unknown>('key', 'reshare', 'bitcoin', '--spending-key', spendingKeyFile);
    await checkTaprootSpend('bitcoin', p2tr(internalKey));
    const output = p2tr(internalKey, { script: p2tr_pk(schnorr.keygen().publicKey).script });
    await checkTaprootSpend('bitcoin', output, '--merkle-root', bytesToHex(output.tapMerkleRoot));
  });

  test('ECDSA signatures of a vault and of its child', async () => {
    await cluster.runClientCommand<unknown>('key', 'create', 'ethereum', '--scheme', 'ecdsa');
    for (const flags of [[], ['--path', '0/17']]) {
      const digest = randomBytes(32);
      const signed = await cluster.runClientCommand<{ r: string; s: string; recovery_id: number; der: string; public_key: string }>(
        'sign', 'ethereum', '--digest', bytesToHex(digest), '--spending-key', spendingKeyFile, ...flags);
      const [compact, publicKey] = [hexToBytes(signed.r + signed.s), hexToBytes(signed.public_key)];
      const options = { prehash: false, lowS: true };
      assert.ok(secp256k1.verify(compact, digest, publicKey, options));
      assert.ok(secp256k1.verify(hexToBytes(signed.der), digest, publicKey, { ...options, format: 'der' }));
      assert.equal(secp256k1.verify(compact, randomBytes(32), publicKey, options), false);

      const recovered = secp256k1.recoverPublicKey(Uint8Array.of(signed.recovery_id, ...compact), digest, { prehash: false });
      const keyHash = keccak_256(secp256k1.Point.fromBytes(recovered).toBytes(false).subarray(1)).subarray(12);
      const readAddress = async (chain: string) =>
        (await cluster.runClientCommand<{ address: string }>('key', 'address', 'ethereum', '--chain', chain, ...flags)).address;
      assert.equal((await readAddress('ethereum')).toLowerCase(), `0x${bytesToHex(keyHash)}`);
      assert.equal(await readAddress('bitcoin-segwit'), p2wpkh(recovered).address);
    }
  });

  test("the independent checker opens an ECDSA key's pin only under that scheme", async () => {
    await cluster.runClientCommand<unknown>('key', 'create', 'pinned', '--scheme', 'ecdsa');
    await cluster.runClientCommand<unknown>('key', 'reshare', 'pinned', '--spending-key', spendingKeyFile);
    const file = await cluster.runClientCommand<object>('key', 'export', 'pinned');
    const genesis = parseGenesis(readFileSync(join(cluster.clusterDirectory, 'genesis.json')));
    assert.equal(verifyPins(genesis, Buffer.from(JSON.stringify(file))).scheme, 'ecdsa');
    assert.throws(() => verifyPins(genesis, Buffer.from(JSON.stringify({ ...file, scheme: undefined }))), /another scheme/);
  });

  test('a Solana transfer', async () => {
    const publicKey = await createKey('solana', 'ed25519');
    const drawAddress = () => solana.getAddressFromPublicKey(randomBytes(32));
    const payer = solana.getAddressFromPublicKey(publicKey);
    const transfer = Buffer.from(solana.createTx(payer, drawAddress(), '1.5', 0n, drawAddress()), 'base64');
    assert.throws(() => solana.verifyTx(transfer));

    // The encoding is the signature count, one signature and the message.
    const message = transfer.subarray(1 + SIGNATURE_SIZE);
    const { signature } = await signMessage('solana', message);
    transfer.set(signature, 1);
    solana.verifyTx(transfer);
    const key = { kty: 'OKP', crv: 'Ed25519', x: Buffer.from(publicKey).toString('base64url') };
    assert.ok(verify(null, message, createPublicKey({ key, format: 'jwk' }), signature), 'OpenSSL refused it');
  });
});

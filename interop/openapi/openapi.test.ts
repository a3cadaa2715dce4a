// A client that swagger-typescript-api generates from api/openapi.json creates a key and signs on a running cluster.
import assert from 'node:assert/strict';
import { generateKeyPairSync, randomBytes, sign } from 'node:crypto';
import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { fileURLToPath } from 'node:url';
import SwaggerParser from '@apidevtools/swagger-parser';
import { ed25519 } from '@noble/curves/ed25519.js';
import { Agent, fetch as fetchWithAgent } from 'undici';
import { encodeField, encodeUint, hashFields } from '../checker/encoding.ts';
import { DevCluster } from '../cluster/dev-cluster.ts';
import { Api } from './generated/api.ts';

const PURPOSE_SIGN = 1;
const AUTHORIZATION_LIFETIME_MS = 5 * 60_000;

test('openapi.json is valid, and its references resolve', async () => {
  const api = await SwaggerParser.validate(fileURLToPath(new URL('../../api/openapi.json', import.meta.url)));
  assert.ok(api.paths?.['/keyforge.v1.KeyforgeService/Sign']);
});

test('a generated client creates a key and signs', { timeout: 900_000 }, async (t) => {
  const cluster = await DevCluster.startCluster(31);
  t.after(() => cluster.stopCluster());
  const readClusterFile = (name: string) => readFileSync(join(cluster.clusterDirectory, name));
  const spendingKey = generateKeyPairSync('ed25519');
  const spendingKeyFile = join(cluster.directory, 'spending.pem');
  writeFileSync(spendingKeyFile, spendingKey.privateKey.export({ type: 'pkcs8', format: 'pem' }), { mode: 0o600 });
  await cluster.runClientCommand<unknown>('spending-key', 'enroll', spendingKeyFile);

  const dispatcher = new Agent({
    connect: { ca: readClusterFile('referee-ca.pem'), cert: readClusterFile('clients/admin.crt'), key: readClusterFile('clients/admin.key') },
  });
  t.after(() => dispatcher.close());
  const service = new Api({
    baseUrl: `https://${(await cluster.listNodes()).find((node) => node.role === 'referee')?.api_address}`,
    customFetch: ((url: string, options: object) => fetchWithAgent(url, { ...options, dispatcher })) as unknown as typeof fetch,
  }).keyforgeV1KeyforgeService;

  const { data: created } = await service.createKey({ vault_id: 'vault-1', curve: 'ed25519' });
  const publicKey = Buffer.from(created.key?.public_key ?? '', 'hex');

  // docs/signing-protocol.md defines the digests.
  const clusterId = Buffer.from((JSON.parse(readClusterFile('genesis.json').toString()) as { cluster_id: string }).cluster_id, 'hex');
  const [message, salt, requestId] = [Buffer.from('withdraw'), randomBytes(32), randomBytes(16)];
  const expiry = Date.now() + AUTHORIZATION_LIFETIME_MS;
  const tweakCount = 0;
  const digest = hashFields('spending-authorization', clusterId, Buffer.concat([
    encodeUint(PURPOSE_SIGN), encodeField(publicKey), hashFields('spending-message', salt, message), encodeUint(tweakCount),
    requestId, encodeUint(expiry), new Uint8Array(2),
  ]));
  const { data: signed } = await service.sign({
    message: message.toString('base64'),
    salt: salt.toString('base64'),
    authorization: {
      public_key: publicKey.toString('base64'),
      request_id: requestId.toString('base64'),
      expiry_ms: String(expiry),
      signature: {
        key: Buffer.from(spendingKey.publicKey.export({ format: 'jwk' }).x ?? '', 'base64url').toString('base64'),
        value: sign(null, digest, spendingKey.privateKey).toString('base64'),
      },
    },
  });
  assert.ok(ed25519.verify(Buffer.from(signed.signature ?? '', 'base64'), message, publicKey));
});

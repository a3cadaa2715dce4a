// Calls every replica with the gRPC project's own client, from the .proto files alone.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { Client, credentials, status } from '@grpc/grpc-js';
import { loadSync, type MethodDefinition, type ServiceDefinition } from '@grpc/proto-loader';
import { DevCluster } from '../cluster/dev-cluster.ts';

interface KeyResponse {
  key: { public_key: string };
}

const definitions = loadSync('keyforge/v1/keyforge.proto', { keepCase: true, includeDirs: [fileURLToPath(new URL('../../api', import.meta.url))] });

function getMethod(name: string): MethodDefinition<object, object> {
  const method = (definitions['keyforge.v1.KeyforgeService'] as ServiceDefinition)[name];
  assert.ok(method, `the service has no method ${name}`);
  return method;
}

function callMethod<T>(client: Client, name: string, request: object): Promise<T> {
  const { path, requestSerialize, responseDeserialize } = getMethod(name);
  return new Promise((resolve, reject) => {
    client.makeUnaryRequest(path, requestSerialize, responseDeserialize, request, (error, response) => (error ? reject(error) : resolve(response as T)));
  });
}

test('a gRPC client creates, reads and streams through each replica', async (context) => {
  const cluster = await DevCluster.startCluster(31);
  context.after(() => cluster.stopCluster());
  const [root, key, certificate] = ['referee-ca.pem', 'clients/admin.key', 'clients/admin.crt'].map((name) => readFileSync(join(cluster.clusterDirectory, name)));
  const referees = (await cluster.listNodes()).filter(({ role }) => role === 'referee');
  assert.equal(referees.length, 5);
  for (const referee of referees) {
    const client = new Client(`ipv4:${referee.api_address}`, credentials.createSsl(root, key, certificate), { 'grpc.ssl_target_name_override': 'localhost' });
    context.after(() => client.close());
    const vault = { vault_id: referee.name };
    await assert.rejects(callMethod(client, 'GetKey', vault), { code: status.NOT_FOUND });
    const created = await callMethod<KeyResponse>(client, 'CreateKey', { ...vault, curve: 'secp256k1' });
    const verified = await cluster.runClientCommand<KeyResponse['key']>('key', 'get', vault.vault_id);
    assert.equal(created.key.public_key, verified.public_key);
    await assert.rejects(callMethod(client, 'CreateKey', vault), { code: status.ALREADY_EXISTS });
    await assert.rejects(callMethod(client, 'ListKeys', { page_size: 501 }), { code: status.INVALID_ARGUMENT });

    const { path, requestSerialize, responseDeserialize } = getMethod('ExportLedger');
    const responses = (await client.makeServerStreamRequest(path, requestSerialize, responseDeserialize, {}).toArray()) as { chunk?: Buffer }[];
    const lines = Buffer.concat(responses.flatMap(({ chunk }) => chunk ?? [])).toString().trimEnd().split('\n');
    assert.ok(lines.map((line) => JSON.parse(line) as unknown).length > 31, 'the export has an entry for the epoch of each operator');
  }
});

// Programs without an SDK use a running cluster through `keyforge proxy`.
import assert from 'node:assert/strict';
import { type ChildProcess, execFile, spawn } from 'node:child_process';
import { randomBytes, randomUUID } from 'node:crypto';
import { once } from 'node:events';
import { existsSync, readFileSync } from 'node:fs';
import { request } from 'node:http';
import { join } from 'node:path';
import { json } from 'node:stream/consumers';
import { after, before, describe, test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import { ed25519 } from '@noble/curves/ed25519.js';
import { secp256k1 } from '@noble/curves/secp256k1.js';
import { bytesToHex, hexToBytes } from '@noble/curves/utils.js';
import { keccak_256 } from '@noble/hashes/sha3.js';
import { Transaction } from '@scure/btc-signer';
import * as solana from 'micro-sol-signer';
import { DevCluster } from '../cluster/dev-cluster.ts';

const runFile = promisify(execFile);
const findFile = (name: string) => fileURLToPath(new URL(name, import.meta.url));

test('the manual shows both examples, which have under 20 lines', () => {
  for (const name of ['example.ts', 'example.py']) {
    const example = readFileSync(findFile(name), 'utf8');
    assert.ok(example.split('\n').length < 20 && readFileSync(findFile('../../docs/proxy.md'), 'utf8').includes(example), name);
  }
});

describe('the proxy', { timeout: 900_000 }, () => {
  let cluster: DevCluster;
  const proxies: ChildProcess[] = [];
  const getPath = (name: string) => join(cluster.directory, name);

  async function startProxy(socket: string, ...flags: string[]): Promise<ChildProcess> {
    const args = ['proxy', '--socket', socket, '--profile', join(cluster.clusterDirectory, 'client.toml'), '--timeout', '5m', ...flags];
    const proxy = spawn(cluster.program, args, { cwd: cluster.directory, stdio: ['ignore', 'pipe', 'inherit'] });
    proxies.push(proxy);
    await Promise.race([once(proxy.stdout, 'data'), once(proxy, 'exit')]);
    assert.equal(proxy.exitCode, null);
    return proxy;
  }

  /** Rejects with the body of an error, and its status. */
  function call(method: string, body: object, socket = 'keyforge.sock'): Promise<any> {
    return new Promise((resolve, reject) => {
      request({ socketPath: getPath(socket), path: `/${method}`, method: 'POST', agent: false }, async (response) => {
        const result = (await json(response)) as object;
        if (response.statusCode === 200) resolve(result);
        else reject({ ...result, status: response.statusCode });
      }).on('error', reject).end(JSON.stringify(body));
    });
  }

  before(async () => {
    cluster = await DevCluster.startCluster(31);
    for (const name of ['spending.pem', 'next.pem', 'policy.pem']) await runFile(cluster.program, ['spending-key', 'create', getPath(name)]);
    await cluster.runClientCommand<unknown>('spending-key', 'enroll', getPath('spending.pem'));
    await startProxy('keyforge.sock', '--spending-key', 'spending.pem');
  });
  after(async () => {
    for (const proxy of proxies) if (proxy.kill('SIGTERM')) await once(proxy, 'exit');
    await cluster?.stopCluster();
  });

  test('the TypeScript example prints a signature that recovers to its address', async () => {
    const { stdout } = await runFile(findFile('../node_modules/.bin/tsx'), [findFile('example.ts')], { cwd: cluster.directory });
    const [address, r, s, recoveryId] = stdout.trim().split(' ');
    const digest = hexToBytes(/[0-9a-f]{64}/.exec(readFileSync(findFile('example.ts'), 'utf8'))?.[0] ?? '');
    const key = secp256k1.recoverPublicKey(hexToBytes(`0${recoveryId}${r}${s}`), digest, { prehash: false });
    const keyHash = keccak_256(secp256k1.Point.fromBytes(key).toBytes(false).subarray(1)).subarray(12);
    assert.equal(address?.toLowerCase(), `0x${bytesToHex(keyHash)}`);
  });

  test('the Python example prints a signature under its address', async () => {
    const { stdout } = await runFile('python3', [findFile('example.py')], { cwd: cluster.directory });
    const [address, signature = ''] = stdout.trim().split(' ');
    const publicKey = hexToBytes((await call('GetKey', { address })).public_key);
    assert.equal(solana.getAddressFromPublicKey(publicKey), address);
    assert.ok(ed25519.verify(hexToBytes(signature), hexToBytes('c0ffee'), publicKey));
  });

  test('a refusal has a status and a code, and a repeated request adds no record', async () => {
    await call('CreateKey', { vault_id: 'repeated' });
    await assert.rejects(call('GetKey', { vault_id: 'missing' }), { status: 404, code: 'not_found' });
    await assert.rejects(call('CreateKey', { vault_id: 'repeated', scheme: 'ecdsa' }), { status: 409, code: 'conflict' });
    await assert.rejects(call('GetAddress', { vault_id: 'repeated', chain: 'ethereum' }), { status: 400, message: /scheme ecdsa/ });
    const fields = { vault_id: 'repeated', message: '0x', request_id: randomUUID() };
    assert.equal((await call('Sign', fields)).ledger_index, (await call('Sign', fields)).ledger_index);
    await assert.rejects(call('Sign', { ...fields, message: '00' }), { code: 'conflict' });
    const { events, next } = await call('ListAuditEvents', { vault_id: 'repeated' });
    assert.deepEqual(events.map((event: any) => event.request_id), [fields.request_id.replaceAll('-', '')]);
    assert.deepEqual((await call('ListAuditEvents', { vault_id: 'repeated', after: next })).events, []);
  });

  test('a key is reshared and checked, and listings continue page by page', async () => {
    await Promise.all(['z1', 'z2', 'z3'].map((vault_id) => call('CreateKey', { vault_id })));
    assert.equal((await call('ReshareKey', { vault_id: 'z1' })).generation, 1);
    assert.ok((await call('CheckKey', { vault_id: 'z1' })).proved_count >= 21);
    assert.equal((await call('ReopenKey', { vault_id: 'z1' })).state, (await call('GetVault', { vault_id: 'z1' })).state);
    const first = await call('ListKeys', { after: 'z', page_size: 2 });
    const second = await call('ListKeys', { after: first.next, page_size: 2 });
    assert.deepEqual([...first.keys, ...second.keys].map((key) => key.vault_id), ['z1', 'z2', 'z3']);
    assert.deepEqual([first.has_more, second.has_more], [true, false]);
  });

  test('a long poll returns the next event, or nothing after its wait', async () => {
    const { next } = await call('ListEvents', { page_size: 1000 });
    assert.deepEqual(await call('ListEvents', { after: next, wait_ms: 50 }), { events: [], next, has_more: false });
    const poll = call('ListEvents', { after: next, wait_ms: 300_000 });
    await call('CreateKey', { vault_id: 'watched' });
    assert.deepEqual((await poll).events.map((event: any) => [event.kind, event.vault_id]), [['issued', 'watched']]);
  });

  test('a deposit becomes a complete Bitcoin transaction', async () => {
    await call('CreateKey', { vault_id: 'bitcoin', curve: 'secp256k1' });
    assert.match((await call('GetDescriptor', { vault_id: 'bitcoin' })).receive, /^tr\(/);
    const { address } = await call('GetAddress', { vault_id: 'bitcoin', chain: 'bitcoin-taproot', path: 'm/0/3' });
    const deposit = new Transaction();
    deposit.addInput({ txid: randomBytes(32), index: 0 });
    deposit.addOutputAddress(address, 100_000n);
    const payments = [{ address: 'bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4', satoshis: 60_000 }];
    const { psbt } = await call('CreatePSBT', { vault_id: 'bitcoin', deposits: [bytesToHex(deposit.unsignedTx)], payments, fee_rate: 2 });
    await assert.rejects(call('SignPSBT', { vault_id: 'bitcoin', psbt, max_fee_satoshis: 1 }), { message: /exceeds the maximum/ });
    const spend = Transaction.fromRaw(hexToBytes((await call('SignPSBT', { vault_id: 'bitcoin', psbt })).transaction));
    assert.deepEqual([spend.getOutput(0).amount, spend.getInput(0).finalScriptWitness?.[0]?.length], [60_000n, 64]);
  });

  test('calls continue while the leader is paused', async () => {
    const { leader } = await call('GetStatus', {});
    const { pid } = (await cluster.listNodes()).find(({ name }) => name === leader) ?? assert.fail(`no node is named ${leader}`);
    process.kill(pid, 'SIGSTOP');
    try {
      await call('CreateKey', { vault_id: 'failover' });
      assert.equal((await call('Sign', { vault_id: 'failover', message: '00' })).signature.length, 128);
    } finally {
      process.kill(pid, 'SIGCONT');
    }
  });

  test("a policy service approves through its own proxy, which cannot sign", async () => {
    await cluster.runClientCommand<unknown>('spending-key', 'enroll', getPath('next.pem'), '--recovery-key', getPath('spending.pem.recovery'),
      '--required-approver', getPath('policy.pem.pub'));
    await startProxy('spending.sock', '--spending-key', 'next.pem');
    const policyProxy = await startProxy('policy.sock', '--approver-key', 'policy.pem');
    const fields = { vault_id: 'approved', message: '5eed' };
    const { public_key } = await call('CreateKey', { vault_id: 'approved' }, 'spending.sock');
    await assert.rejects(call('Sign', fields, 'spending.sock'), { code: 'conflict' });
    await assert.rejects(call('Sign', fields, 'policy.sock'), { status: 403, message: /without --spending-key/ });

    const created = await call('CreateSignatureRequest', fields, 'spending.sock');
    const review = await call('ReviewSignatureRequest', { request: created }, 'policy.sock');
    assert.deepEqual([review.vault_verified, review.message.content], [true, '5eed']);
    const approve = (changed: object) => call('ApproveSignatureRequest', { request: changed, request_digest: review.request_digest }, 'policy.sock');
    await assert.rejects(approve({ ...created, message: '5eee' }), { message: /request_digest/ });
    await assert.rejects(call('SubmitSignatureRequest', { requests: [created] }, 'spending.sock'), { code: 'conflict' });
    const { signature } = await call('SubmitSignatureRequest', { requests: [created, await approve(created)] }, 'spending.sock');
    assert.ok(ed25519.verify(hexToBytes(signature), hexToBytes('5eed'), hexToBytes(public_key)));

    policyProxy.kill('SIGTERM');
    assert.deepEqual([await once(policyProxy, 'exit'), existsSync(getPath('policy.sock'))], [[0, null], false]);
  });
});

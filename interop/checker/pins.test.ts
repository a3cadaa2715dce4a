import assert from 'node:assert/strict';
import { spawnSync } from 'node:child_process';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { listReplicaKeys } from './authority.ts';
import { parseEvidenceFile, parseGenesis } from './files.ts';
import { verifyPins } from './pins.ts';
import { RefusalError } from './refusal.ts';

const directory = new URL('../../vectors/pins/', import.meta.url);
const readVector = (name: string) => readFileSync(new URL(name, directory));
const genesis = parseGenesis(readVector('genesis.json'));

for (const { file, reason } of JSON.parse(readVector('manifest.json').toString()) as { file: string; reason?: string }[]) {
  if (reason === undefined) test(`accepts ${file}`, () => assert.equal(verifyPins(genesis, readVector(file)).linkSequence, 1n));
  else test(`refuses ${file}`, () => assert.throws(() => verifyPins(genesis, readVector(file)), RefusalError));
}

test('refuses a change of each field that leads from the checkpoint to the pin', () => {
  const text = readVector('accepted-ed25519.json').toString();
  const matches = [...text.matchAll(/(?<="(vault_salt|public_key|root|signature|entry|proof|pin_opening)":")[0-9a-f]+/g)];
  assert.equal(matches.length, 15);
  for (const { 0: value, 1: name, index } of matches) {
    const offset = index + value.length - 3;
    const changed = text.slice(0, offset) + (text[offset] === '0' ? '1' : '0') + text.slice(offset + 1);
    assert.throws(() => verifyPins(genesis, Buffer.from(changed)), RefusalError, name);
  }
});

test('refuses a curve, a descriptor or an authority that contradicts the format or the records', () => {
  const text = readVector('accepted-ed25519.json').toString();
  for (const [original, replacement, reason] of [
    ['"curve":"ed25519"', '"curve":"secp256k1"', /another curve/],
    ['"curve":"ed25519"', '"curve":7', /not a string/],
    ['"curve":"ed25519"', '"curve":"p256"', /neither/],
    ['"curve":', '"authority":[],"curve":', /authority is empty/],
    [/"descriptor":"\w+"/, '"descriptor":"00"', /descriptor/],
    [/("descriptor":"\w{34})\w{32}/, `$1${'ab'.repeat(16)}`, /another session/],
  ] as const) {
    assert.throws(() => verifyPins(genesis, Buffer.from(text.replace(original, replacement))), reason);
  }
});

test('refuses evidence with an empty authority', () => {
  const file = { ...JSON.parse(readVector('../authority/accepted.json').toString()) as object, authority: [] };
  assert.throws(() => parseEvidenceFile(Buffer.from(JSON.stringify(file))), /authority is empty/);
});

test('refuses a checkpoint with two signatures', () => {
  const file = JSON.parse(readVector('accepted-ed25519.json').toString()) as { checkpoint: { approvals: unknown[] } };
  file.checkpoint.approvals.pop();
  assert.throws(() => verifyPins(genesis, Buffer.from(JSON.stringify(file))), /below the quorum of 3/);
});

test("follows the replacement of a replica's key", () => {
  const first = parseGenesis(readVector('../authority/genesis.json'));
  const [before, after] = [[], parseEvidenceFile(readVector('../authority/accepted.json')).authority].map((changes) => listReplicaKeys(first, changes));
  assert.deepEqual(after?.map((key, index) => Buffer.from(key).equals(before?.[index] ?? key)), [true, false, true, true, true]);
});

test('the command prints the keys of the chain', () => {
  const paths = ['accepted-p256.json', 'genesis.json'].map((name) => fileURLToPath(new URL(name, directory)));
  const options = { cwd: fileURLToPath(new URL('.', import.meta.url)), encoding: 'utf8' } as const;
  const { status, stdout } = spawnSync(process.execPath, ['--import', 'tsx', 'check-pins.ts', ...paths], options);
  assert.match(stdout, /is pinned to recovery key 04[0-9a-f]{128} of tenant "tenant-1"; link 1 names spending key/);
  assert.equal(status, 0);
});

import assert from 'node:assert/strict';
import { readFileSync, readdirSync } from 'node:fs';
import { test } from 'node:test';
import { verifyEvidence } from './evidence.ts';
import { parseGenesis } from './files.ts';
import { RefusalError } from './refusal.ts';

const directory = new URL('../../vectors/authority/', import.meta.url);
const readVector = (name: string) => readFileSync(new URL(name, directory));
const genesis = parseGenesis(readVector('genesis.json'));

test('accepts an admission by administrators that the genesis does not list', () => {
  assert.equal(verifyEvidence(genesis, readVector('accepted.json')).offense, 'equivocation');
});

test('refuses invalid authority changes', () => {
  const names = readdirSync(directory).filter((name) => name.startsWith('rejected-'));
  assert.equal(names.length, 4);
  for (const name of names) assert.throws(() => verifyEvidence(genesis, readVector(name)), RefusalError, name);
});

test('refuses a genesis that was changed after it was signed', () => {
  const changed = parseGenesis(Buffer.from(readVector('genesis.json').toString().replace('"referee-1"', '"referee-9"')));
  assert.throws(() => verifyEvidence(changed, readVector('accepted.json')), /approval by administrator 0/);
});

test('refuses an unsigned genesis of protocol version 3', () => {
  assert.throws(() => verifyEvidence({ ...genesis, approvals: [] }, readVector('accepted.json')), /the genesis has 0 approvals/);
});

import assert from 'node:assert/strict';
import { spawnSync } from 'node:child_process';
import { createHash } from 'node:crypto';
import { readFileSync, readdirSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { verifyEvidence } from './evidence.ts';
import { maximumEvidenceSize, parseGenesis } from './files.ts';
import { RefusalError, getElement } from './refusal.ts';

interface Vector {
  file: string;
  accepted: boolean;
  operator?: string;
  offense?: string;
}

const checkerDirectory = fileURLToPath(new URL('.', import.meta.url));
const vectorsDirectory = join(checkerDirectory, '../../vectors');
const readVector = (file: string) => readFileSync(join(vectorsDirectory, file));
const genesis = parseGenesis(readVector('genesis.json'));
const vectors = JSON.parse(readVector('manifest.json').toString()) as Vector[];
const mutationSeed = process.env.MUTATION_SEED ?? '1';
const equivocationFile = 'evidence/accepted/ed25519-equivocation.json';

/** Returns an integer below `limit` that depends only on `mutationSeed` and `label`. */
function drawInteger(label: string, limit: number): number {
  return createHash('sha256').update(`${mutationSeed}/${label}`).digest().readUInt32BE() % limit;
}

/** Yields `text` once per hex field and integer field, with one bit of that field's value flipped. */
function* generateMutations(file: string, text: string): Generator<{ offset: number; mutated: Buffer }> {
  for (const { 0: value, index } of text.matchAll(/(?<=: ")[0-9a-f]+(?=")|(?<= )\d+(?=,?\n)/g)) {
    const offset = index + drawInteger(`${file}/${index}/offset`, value.length);
    const digit = parseInt(getElement(text, offset), 16);
    const bitCount = value.length > 3 ? 4 : 1; // Flipping bit 0 keeps a decimal digit decimal.
    const replacement = (digit ^ (1 << drawInteger(`${file}/${index}/bit`, bitCount))).toString(16);
    yield { offset, mutated: Buffer.from(text.slice(0, offset) + replacement + text.slice(offset + 1)) };
  }
}

function runChecker(...files: string[]) {
  const paths = files.map((file) => join(vectorsDirectory, file));
  return spawnSync(process.execPath, ['--import', 'tsx', 'check.ts', ...paths], { cwd: checkerDirectory, encoding: 'utf8' });
}

test('the manifest lists every evidence file', () => {
  const files = ['evidence/accepted', 'evidence/rejected'].flatMap((directory) =>
    readdirSync(join(vectorsDirectory, directory)).map((name) => `${directory}/${name}`),
  );
  assert.deepEqual(vectors.map(({ file }) => file).sort(), files.sort());
});

for (const { file, accepted, operator, offense } of vectors) {
  if (!accepted) {
    test(`refuses ${file}`, () => assert.throws(() => verifyEvidence(genesis, readVector(file)), RefusalError));
    continue;
  }
  test(`accepts ${file} and refuses a bit flip in each field`, () => {
    const conviction = verifyEvidence(genesis, readVector(file));
    assert.deepEqual([conviction.operator, conviction.offense], [operator, offense]);
    const mutations = [...generateMutations(file, readVector(file).toString())];
    const fieldCount = offense === 'invalid-partial-signature' || file.includes('/ecdsa-') ? 8 : 12;
    assert.ok(mutations.length >= fieldCount, `only ${mutations.length} fields were mutated`);
    for (const { offset, mutated } of mutations) {
      assert.throws(() => verifyEvidence(genesis, mutated), RefusalError, `MUTATION_SEED=${mutationSeed}, offset ${offset}`);
    }
  });
}

test('the size limit is inclusive', () => {
  const text = readVector(equivocationFile).toString();
  assert.equal(verifyEvidence(genesis, Buffer.from(text.padEnd(maximumEvidenceSize))).offense, 'equivocation');
  assert.throws(() => verifyEvidence(genesis, Buffer.from(text.padEnd(maximumEvidenceSize + 1))), /exceeds the limit/);
});

test('the command prints the conviction and exits with 0', () => {
  const { status, stdout } = runChecker(equivocationFile, 'genesis.json');
  assert.match(stdout, /^equivocation: operator-2 signed two different dealings in session [0-9a-f]{32}\n$/);
  assert.equal(status, 0);
});

test('the command exits with 1 for refused evidence', () => {
  const { status, stdout, stderr } = runChecker('evidence/rejected/secp256k1-valid-justification.json', 'genesis.json');
  assert.match(stderr, /^refused: the justification of dealer \d+ is valid/);
  assert.deepEqual([status, stdout], [1, '']);
});

test('the command exits with 2 for a missing argument or file', () => {
  assert.equal(runChecker(equivocationFile).status, 2);
  assert.equal(runChecker('missing.json', 'genesis.json').status, 2);
});

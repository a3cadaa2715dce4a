import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { hexToBytes } from '@noble/hashes/utils.js';
import { judgeEcdsaEvidence } from './ecdsa/evidence.ts';

function readEvidence(name: string): Uint8Array {
  const text = readFileSync(new URL(`../../vectors/evidence/rejected/ecdsa-${name}.json`, import.meta.url), 'utf8');
  return hexToBytes((JSON.parse(text) as { ecdsa_evidence: string }).ecdsa_evidence);
}

// A mistake in an equation fails every check. Only an honest message shows that the checker convicts nobody else.
for (const kind of ['extension', 'product', 'partial']) {
  test(`an honest ${kind} is refused because it is valid`, () => {
    assert.throws(() => judgeEcdsaEvidence(readEvidence(`valid-${kind}`)), /of signer 3 is valid/);
  });
}

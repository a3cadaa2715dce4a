// Compares verifyPartialSignature with the verdicts of internal/crypto/frost, whose tests keep the file current.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { hexToBytes } from '@noble/curves/utils.js';
import { decodePoints, ed25519Curve, secp256k1Curve } from './curves.ts';
import { type SigningSession, verifyPartialSignature } from './frost.ts';
import { catchRefusal } from './refusal.ts';

const expectedResults = { valid: true, invalid: false, refused: undefined };

interface VerdictCase {
  case: string;
  curve: 'ed25519' | 'secp256k1';
  commitments: string;
  tweaks: { value: string; is_x_only: boolean }[];
  signers: { index: number; nonce: string }[];
  message: string;
  index: number;
  partial: string;
  verdict: keyof typeof expectedResults;
}

const verdictsUrl = new URL('../../internal/crypto/frost/testdata/verdicts.jsonl', import.meta.url);

for (const line of readFileSync(verdictsUrl, 'utf8').trim().split('\n')) {
  const input = JSON.parse(line) as VerdictCase;
  test(`partial signature on ${input.curve}, ${input.case}: ${input.verdict}`, () => {
    const curve = input.curve === 'ed25519' ? ed25519Curve : secp256k1Curve;
    const session: SigningSession = {
      curve,
      commitments: decodePoints(curve, hexToBytes(input.commitments)),
      tweaks: input.tweaks.map((tweak) => ({ value: hexToBytes(tweak.value), isXOnly: tweak.is_x_only })),
      signers: input.signers.map(({ index, nonce }) => ({ index, nonce: hexToBytes(nonce) })),
      message: hexToBytes(input.message),
    };
    const result = catchRefusal(() => verifyPartialSignature(session, input.index, hexToBytes(input.partial)));
    assert.equal(result, expectedResults[input.verdict]);
  });
}

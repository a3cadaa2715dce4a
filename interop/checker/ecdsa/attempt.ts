// docs/ecdsa-protocol.md, section "Binding".
import { bytesToHex, equalBytes } from '@noble/curves/utils.js';
import { decodePoints, decodeScalars, evaluateCommitments, multiplyPoint, secp256k1Curve as curve } from '../curves.ts';
import { type ByteReader, limits } from '../encoding.ts';
import { requireSignature } from '../messages.ts';
import { getElement, refuseUnless } from '../refusal.ts';
import { computeDigest } from './hashes.ts';

export const passes = { cached: 1, fresh: 2 } as const;
export const rounds = { setup: 1, extend: 2, multiply: 3, accept: 4, sign: 5 } as const;
const broadcastSizes: Record<number, number> = { [rounds.multiply]: 65, [rounds.sign]: 160 };

function readList<T>(reader: ByteReader, readElement: () => T): T[] {
  return Array.from({ length: reader.readUint(limits.memberCount) }, readElement);
}

/** Reads a context and an attempt from `reader`, which decodes `encoded` from its start. */
export function readAttempt(reader: ByteReader, encoded: Uint8Array) {
  const [clusterId, sessionId] = [reader.readFixed(16), reader.readFixed(16)];
  const encodedCommitments = reader.readBytes(limits.memberCount * limits.point);
  reader.readFixed(32); // The authorization digest.
  const [messageDigest, tweak] = [reader.readFixed(32), getElement(decodeScalars(curve, reader.readFixed(32)), 0)];
  const committee = readList(reader, () => reader.readFixed(32));
  reader.readFixed(32 + 16); // The coordinator and the run ID.
  const contextSize = reader.getOffset();
  const joins = readList(reader, () => ({ index: reader.readUint(limits.uint8), commitment: reader.readFixed(32) }));

  refuseUnless(joins.length >= 2 && encodedCommitments.length === joins.length * curve.pointSize,
    `the attempt has ${joins.length} signers and ${encodedCommitments.length} bytes of commitments`);
  refuseUnless(new Set(committee.map((key) => bytesToHex(key))).size === committee.length, 'the committee lists a signing key twice');
  refuseUnless(joins.every(({ index }, offset) => index > (joins[offset - 1]?.index ?? 0) && index <= committee.length),
    `the signers are not ascending indices from 1 to ${committee.length}`);
  const commitments = decodePoints(curve, encodedCommitments);
  const tweakedKey = getElement(commitments, 0).add(multiplyPoint(curve, curve.generator, tweak));
  refuseUnless(!tweakedKey.is0(), 'the tweaked public key is the identity');
  const contextDigest = computeDigest('context', encoded.subarray(0, contextSize));
  return {
    clusterId, sessionId, messageDigest, tweakedKey, committee, joins, contextDigest,
    id: computeDigest('attempt', contextDigest, encoded.subarray(contextSize, reader.getOffset())),
    getPublicShare: (index: number) => evaluateCommitments(curve, commitments, index),
  };
}

export type Attempt = ReturnType<typeof readAttempt>;

export function findOffset({ joins }: Attempt, index: number, role: string): number {
  const offset = joins.findIndex((join) => join.index === index);
  refuseUnless(offset >= 0, `${role} ${index} is not a signer of the attempt`);
  return offset;
}

/** Reads an envelope, and verifies its signature, its lengths and its opening. */
export function readEnvelope(reader: ByteReader, encoded: Uint8Array, attempt: Attempt) {
  const start = reader.getOffset();
  const [author, pass, round] = [reader.readUint(limits.uint8), reader.readUint(limits.uint8), reader.readUint(limits.uint8)];
  const broadcast = reader.readBytes(160);
  const partDigests = readList(reader, () => reader.readFixed(32));
  const digest = computeDigest('envelope', attempt.id, encoded.subarray(start, reader.getOffset()));
  const { commitment } = getElement(attempt.joins, findOffset(attempt, author, 'author'));
  const signingKey = getElement(attempt.committee, author - 1);
  requireSignature(signingKey, digest, reader.readFixed(64), 'envelope');
  refuseUnless(broadcast.length === (broadcastSizes[round] ?? 0) && partDigests.length === (round === rounds.sign ? 0 : attempt.joins.length),
    `the envelope of round ${round} has ${broadcast.length} broadcast bytes and ${partDigests.length} digests`);
  refuseUnless(round !== rounds.multiply || equalBytes(computeDigest('commitment', attempt.contextDigest, Uint8Array.of(author), broadcast), commitment),
    'the envelope does not open its commitment');
  return { author, pass, round, broadcast, partDigests, signingKey };
}

export type Envelope = ReturnType<typeof readEnvelope>;

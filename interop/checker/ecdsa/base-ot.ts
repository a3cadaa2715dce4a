// docs/ecdsa-protocol.md, section "Setup".
import { ristretto255, ristretto255_hasher } from '@noble/curves/ed25519.js';
import { bytesToHex, bytesToNumberLE } from '@noble/curves/utils.js';
import { concatBytes } from '@noble/hashes/utils.js';
import { splitBlocks } from '../encoding.ts';
import { RefusalError, getElement, refuseUnless } from '../refusal.ts';
import { computeDigest, computeWideDigest, getBit, readBlock } from './hashes.ts';

export const columnCount = 128;
export const setupSize = 2 * columnCount * 32;
const columns = Array.from({ length: columnCount }, (_, column) => column);
const { Point } = ristretto255;
type RistrettoPoint = typeof Point.BASE;

function hashToPoint(tag: string, ...fields: Uint8Array[]): RistrettoPoint {
  return ristretto255_hasher.deriveToCurve!(computeWideDigest(tag, ...fields));
}

const hashToExponent = (tag: string, ...fields: Uint8Array[]) => bytesToNumberLE(computeWideDigest(tag, ...fields)) % Point.Fn.ORDER;

function decodeRistrettoPoint(bytes: Uint8Array): RistrettoPoint {
  let point: RistrettoPoint;
  try {
    point = Point.fromBytes(bytes);
  } catch (cause) {
    throw new RefusalError(`${bytesToHex(bytes)} does not encode a ristretto255 point`, { cause });
  }
  refuseUnless(!point.is0(), 'a base OT point is the identity');
  return point;
}

function computeOffset(pairId: Uint8Array, column: number, choice: number, otherPoint: Uint8Array): RistrettoPoint {
  return hashToPoint('ot-offset', pairId, Uint8Array.of(column, choice), otherPoint);
}

function computeKey(setupId: Uint8Array, column: number, choice: number, shared: RistrettoPoint): bigint {
  return readBlock(computeDigest('ot-key', setupId, Uint8Array.of(column, choice), shared.toBytes()));
}

/** Rebuilds the Setup part of the sender with `seed`. `finishSetup` returns its keys for the receiver's reply. */
export function buildSetup(pairId: Uint8Array, seed: Uint8Array) {
  const delta = readBlock(computeDigest('ot-choices', pairId, seed));
  const getChoice = (column: number) => Number(getBit(delta, column));
  const exponents = columns.map((column) => hashToExponent('ot-exponent', pairId, seed, Uint8Array.of(column)));
  const part = concatBytes(...exponents.flatMap((exponent, column) => {
    const other = hashToPoint('ot-point', pairId, seed, Uint8Array.of(column)).toBytes();
    const chosen = Point.BASE.multiplyUnsafe(exponent).subtract(computeOffset(pairId, column, getChoice(column), other)).toBytes();
    return getChoice(column) === 0 ? [chosen, other] : [other, chosen];
  }));
  const finishSetup = (reply: Uint8Array) => {
    const [replyPoint, setupId] = [decodeRistrettoPoint(reply), computeDigest('setup', pairId, part, reply)];
    const keys = exponents.map((exponent, column) => computeKey(setupId, column, getChoice(column), replyPoint.multiplyUnsafe(exponent)));
    return { setupId, delta, keys };
  };
  return { part, finishSetup };
}

/** Returns the reply and both keys of each column, for the receiver with `seed`. */
export function answerSetup(pairId: Uint8Array, seed: Uint8Array, part: Uint8Array) {
  refuseUnless(part.length === setupSize, `the Setup part has ${part.length} bytes, expected ${setupSize}`);
  const exponent = hashToExponent('ot-reply', pairId, seed);
  const reply = Point.BASE.multiplyUnsafe(exponent).toBytes();
  const setupId = computeDigest('setup', pairId, part, reply);
  const points = splitBlocks(part, 32);
  const deriveKey = (column: number, choice: number) => {
    const offset = computeOffset(pairId, column, choice, getElement(points, 2 * column + 1 - choice));
    const point = decodeRistrettoPoint(getElement(points, 2 * column + choice)).add(offset);
    return computeKey(setupId, column, choice, point.multiplyUnsafe(exponent));
  };
  return { setupId, reply, keys: columns.map((column) => [deriveKey(column, 0), deriveKey(column, 1)] as const) };
}

// docs/ecdsa-protocol.md, section "Setup".
import { invert } from '@noble/curves/abstract/modular.js';
import { concatBytes } from '@noble/hashes/utils.js';
import { type Point, decodePoint, decodePoints, ed25519Curve as curve, multiplyPoint, reduceDigest } from '../curves.ts';
import { catchRefusal, refuseUnless } from '../refusal.ts';
import { computeDigest, computeWideDigest, getBit, readBlock } from './hashes.ts';

export const columnCount = 128;
export const setupSize = columnCount * curve.pointSize;
const columns = Array.from({ length: columnCount }, (_, column) => column);
const inverseCofactor = invert(8n, curve.order);

const deriveExponent = (tag: string, ...fields: Uint8Array[]) => reduceDigest(curve, computeWideDigest(tag, ...fields));

/** Returns the wire encoding of `element` that has no torsion component. */
const encodeWire = (element: Point) => multiplyPoint(curve, element, inverseCofactor).toBytes();

function deriveOffset(pairId: Uint8Array): Point {
  for (let counter = 0; ; counter++) {
    const point = catchRefusal(() => decodePoint(curve, computeDigest('ot-offset', pairId, Uint8Array.of(counter))));
    if (point !== undefined) return point;
  }
}

function computeKey(setupId: Uint8Array, column: number, choice: number, shared: Point): bigint {
  return readBlock(computeDigest('ot-key', setupId, Uint8Array.of(column, choice), curve.encodePublic(shared)));
}

/** Rebuilds the Setup part of the sender with `seed`. `finishSetup` returns its keys for the receiver's reply. */
export function buildSetup(pairId: Uint8Array, seed: Uint8Array) {
  const [delta, offset] = [readBlock(computeDigest('ot-choices', pairId, seed)), deriveOffset(pairId)];
  const getChoice = (column: number) => Number(getBit(delta, column));
  const exponents = columns.map((column) => deriveExponent('ot-exponent', pairId, seed, Uint8Array.of(column)));
  const part = concatBytes(...exponents.map((exponent, column) =>
    encodeWire(multiplyPoint(curve, curve.generator, exponent).add(getChoice(column) === 1 ? offset : curve.identity))));
  const finishSetup = (reply: Uint8Array) => {
    const [replyPoint, setupId] = [decodePoint(curve, reply), computeDigest('setup', pairId, part, reply)];
    const keys = exponents.map((exponent, column) => computeKey(setupId, column, getChoice(column), multiplyPoint(curve, replyPoint, exponent)));
    return { setupId, delta, keys };
  };
  return { part, finishSetup };
}

/** Returns the reply and both keys of each column, for the receiver with `seed`. */
export function answerSetup(pairId: Uint8Array, seed: Uint8Array, part: Uint8Array) {
  refuseUnless(part.length === setupSize, `the Setup part has ${part.length} bytes, expected ${setupSize}`);
  const exponent = deriveExponent('ot-reply', pairId, seed);
  const reply = encodeWire(multiplyPoint(curve, curve.generator, exponent));
  const [setupId, sharedOffset] = [computeDigest('setup', pairId, part, reply), multiplyPoint(curve, deriveOffset(pairId), exponent)];
  const keys = decodePoints(curve, part).map((point, column) => {
    const shared = multiplyPoint(curve, point, exponent);
    return [computeKey(setupId, column, 0, shared), computeKey(setupId, column, 1, shared.subtract(sharedOffset))] as const;
  });
  return { setupId, reply, keys };
}

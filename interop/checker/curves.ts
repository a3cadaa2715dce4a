// Groups, transcripts, Feldman commitments and signatures of docs/cryptography.md.
// All inputs are public, so the arithmetic is variable-time.
import { mod } from '@noble/curves/abstract/modular.js';
import { ed25519 } from '@noble/curves/ed25519.js';
import { secp256k1 } from '@noble/curves/secp256k1.js';
import { bytesToHex, bytesToNumberBE, bytesToNumberLE, numberToBytesBE } from '@noble/curves/utils.js';
import { sha512 } from '@noble/hashes/sha2.js';
import { concatBytes, utf8ToBytes } from '@noble/hashes/utils.js';
import { splitBlocks } from './encoding.ts';
import { RefusalError, catchRefusal, getElement, refuseUnless } from './refusal.ts';

export const scalarSize = 32;

/** The operations that noble's Edwards and Weierstrass points have in common. */
export interface Point {
  add(other: this): this;
  subtract(other: this): this;
  multiplyUnsafe(scalar: bigint): this;
  equals(other: this): boolean;
  is0(): boolean;
  toBytes(): Uint8Array;
}

export interface Curve {
  id: number;
  pointSize: number;
  order: bigint;
  generator: Point;
  identity: Point;
  /** Reads `bytes` as an integer in the curve's scalar byte order. */
  readInteger(bytes: Uint8Array): bigint;
  /** Maps a wire encoding of `pointSize` bytes to its element, which may be the identity. */
  decompressWire(bytes: Uint8Array): Point;
  encodePublic(point: Point): Uint8Array;
}

/** Converts noble's decoding exception to a refusal. */
function decompressPoint<T>(bytes: Uint8Array, decompress: (bytes: Uint8Array) => T): T {
  try {
    return decompress(bytes);
  } catch (cause) {
    throw new RefusalError(`${bytesToHex(bytes)} does not encode a curve point`, { cause });
  }
}

const decompressStrict = (bytes: Uint8Array) => decompressPoint(bytes, (input) => ed25519.Point.fromBytes(input, false));
const decompressZip215 = (bytes: Uint8Array) => decompressPoint(bytes, (input) => ed25519.Point.fromBytes(input, true));

export const ed25519Curve: Curve = {
  id: 1,
  pointSize: 32,
  order: ed25519.Point.Fn.ORDER,
  generator: ed25519.Point.BASE,
  identity: ed25519.Point.ZERO,
  readInteger: bytesToNumberLE,
  decompressWire: (bytes) => decompressStrict(bytes).clearCofactor(),
  encodePublic: (point) => point.toBytes(),
};

export const secp256k1Curve: Curve = {
  id: 2,
  pointSize: 33,
  order: secp256k1.Point.Fn.ORDER,
  generator: secp256k1.Point.BASE,
  identity: secp256k1.Point.ZERO,
  readInteger: bytesToNumberBE,
  decompressWire: (bytes) => decompressPoint(bytes, (input) => secp256k1.Point.fromBytes(input)),
  encodePublic: (point) => (point.is0() ? new Uint8Array(33) : point.toBytes()),
};

export function decodePoint(curve: Curve, bytes: Uint8Array): Point {
  refuseUnless(bytes.length === curve.pointSize, `a point has ${bytes.length} bytes, expected ${curve.pointSize}`);
  const point = curve.decompressWire(bytes);
  refuseUnless(!point.is0(), `${bytesToHex(bytes)} encodes the identity`);
  return point;
}

/** Decodes concatenated wire points. The caller has checked the length of `bytes`. */
export function decodePoints(curve: Curve, bytes: Uint8Array): Point[] {
  return splitBlocks(bytes, curve.pointSize).map((block) => decodePoint(curve, block));
}

/** Decodes concatenated scalars. The caller has checked the length of `bytes`. */
export function decodeScalars(curve: Curve, bytes: Uint8Array): bigint[] {
  return splitBlocks(bytes, scalarSize).map((block) => {
    const scalar = curve.readInteger(block);
    refuseUnless(scalar < curve.order, `the scalar ${bytesToHex(block)} is not below the group order`);
    return scalar;
  });
}

export function reduceDigest(curve: Curve, digest: Uint8Array): bigint {
  return curve.readInteger(digest) % curve.order;
}

/** Computes scalar·point for any integer `scalar`. */
export function multiplyPoint(curve: Curve, point: Point, scalar: bigint): Point {
  return point.multiplyUnsafe(mod(scalar, curve.order));
}

/** Computes Σ scalars[i]·points[i]. */
export function combinePoints(curve: Curve, points: Point[], scalars: bigint[]): Point {
  return points.reduce((sum, point, i) => sum.add(multiplyPoint(curve, point, getElement(scalars, i))), curve.identity);
}

/** Computes the public share F(index) by Horner's rule. */
export function evaluateCommitments(curve: Curve, commitments: Point[], index: number): Point {
  return commitments.reduceRight((sum, commitment) => sum.multiplyUnsafe(BigInt(index)).add(commitment), curve.identity);
}

/** Computes the transcript hash H("keyforge/v1/" || domain; fields...). */
export function hashTranscript(curve: Curve, domain: string, ...fields: Uint8Array[]): Uint8Array {
  const transcript = [utf8ToBytes(`keyforge/v1/${domain}`), Uint8Array.of(curve.id), ...fields];
  return sha512(concatBytes(...transcript.flatMap((field) => [numberToBytesBE(field.length, 4), field])));
}

export function expandDigest(digest: Uint8Array, size: number): Uint8Array {
  const blocks = Array.from({ length: Math.ceil(size / 64) }, (_, i) => sha512(concatBytes(digest, numberToBytesBE(i, 4))));
  return concatBytes(...blocks).subarray(0, size);
}

export function deriveWeights(digest: Uint8Array, count: number): bigint[] {
  return splitBlocks(expandDigest(digest, 16 * count), 16).map((block) => bytesToNumberBE(block));
}

/** Verifies a 64-byte Ed25519 `signature` of `digest` by ZIP 215. */
export function verifySignature(key: Uint8Array, digest: Uint8Array, signature: Uint8Array): boolean {
  const isValid = catchRefusal(() => {
    const nonce = signature.subarray(0, 32);
    const response = getElement(decodeScalars(ed25519Curve, signature.subarray(32)), 0);
    const challenge = reduceDigest(ed25519Curve, sha512(concatBytes(nonce, key, digest)));
    const expected = decompressZip215(nonce).add(decompressZip215(key).multiplyUnsafe(challenge));
    return ed25519.Point.BASE.multiplyUnsafe(response).subtract(expected).clearCofactor().is0();
  });
  return isValid ?? false;
}

/** Reports whether `key` is the canonical encoding of an Ed25519 point of prime order. */
export function isValidSigningKey(key: Uint8Array): boolean {
  const point = catchRefusal(() => decompressStrict(key));
  return point !== undefined && !point.is0() && point.isTorsionFree();
}

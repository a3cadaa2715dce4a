// docs/ecdsa-protocol.md, section "Hashes".
import { createCipheriv } from 'node:crypto';
import { mod } from '@noble/curves/abstract/modular.js';
import { bytesToNumberBE, bytesToNumberLE, numberToBytesBE, numberToBytesLE } from '@noble/curves/utils.js';
import { sha512 } from '@noble/hashes/sha2.js';
import { turboshake128 } from '@noble/hashes/sha3-addons.js';
import { concatBytes } from '@noble/hashes/utils.js';
import { scalarSize, secp256k1Curve } from '../curves.ts';
import { encodeField, hashFields } from '../encoding.ts';

export const reduceScalar = (value: bigint) => mod(value, secp256k1Curve.order);
export const readScalar = (bytes: Uint8Array) => reduceScalar(bytesToNumberBE(bytes));
export const encodeScalar = (value: bigint) => numberToBytesBE(reduceScalar(value), scalarSize);

/** Computes E(tag, fields...). */
export const computeDigest = (tag: string, ...fields: Uint8Array[]) => hashFields(`ecdsa-${tag}`, ...fields);

/** Computes W(tag, fields...). */
export function computeWideDigest(tag: string, ...fields: Uint8Array[]): Uint8Array {
  return sha512(concatBytes(...[`keyforge/v1/ecdsa-${tag}`, ...fields].map(encodeField)));
}

export function expandDigest(digest: Uint8Array, size: number): Uint8Array {
  return createCipheriv('aes-256-ctr', digest, new Uint8Array(16)).update(new Uint8Array(size));
}

/** Reads a row or a key: bit n of the result is that of column n. */
export const readBlock = (bytes: Uint8Array) => bytesToNumberLE(bytes.subarray(0, 16));
export const encodeBlock = (block: bigint) => numberToBytesLE(block, 16);
export const getBit = (bits: bigint, index: number) => (bits >> BigInt(index)) & 1n;

/** Computes the first `size` bytes of B(prefix, block, index). */
export function hashBlock(prefix: Uint8Array, block: bigint, index: number, size: number): Uint8Array {
  return turboshake128(concatBytes(prefix, encodeBlock(block), numberToBytesLE(index, 2)), { dkLen: size });
}

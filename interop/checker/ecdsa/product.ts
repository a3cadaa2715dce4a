// docs/ecdsa-protocol.md, sections "Multiply" and "Accept".
import { bytesToNumberLE, equalBytes } from '@noble/curves/utils.js';
import { concatBytes } from '@noble/hashes/utils.js';
import { type Point, decodePoints, decodeScalars, multiplyPoint, scalarSize, secp256k1Curve as curve } from '../curves.ts';
import { splitBlocks } from '../encoding.ts';
import { getElement } from '../refusal.ts';
import { type buildExtension, productRowCount } from './extension.ts';
import { computeDigest, encodeScalar, expandDigest, getBit, hashBlock, readScalar } from './hashes.ts';

export const etaOffset = productRowCount * 3 * scalarSize;
export const multiplySize = etaOffset + 4 * scalarSize + 2 * curve.pointSize;

export const computeRowsDigest = (extendDigest: Uint8Array, part: Uint8Array) =>
  computeDigest('product-rows', extendDigest, part.subarray(0, etaOffset));

const sumProducts = (left: bigint[], right: bigint[]) => left.reduce((sum, value, i) => sum + value * getElement(right, i), 0n);

/** Repeats the receiver's checks of a Multiply part of `multiplySize` bytes. `inputs` is the sender's R and F(i). */
export function isProductValid(
  { choices, rows }: ReturnType<typeof buildExtension>, extendDigest: Uint8Array, part: Uint8Array, inputs: Point[],
): boolean {
  const tail = part.subarray(etaOffset);
  const corrections = decodeScalars(curve, part.subarray(0, etaOffset));
  const [eta, mu] = [getElement(decodeScalars(curve, tail.subarray(0, 32)), 0), tail.subarray(32, 64)];
  const [gamma, commitments] = [decodeScalars(curve, tail.subarray(64, 128)), decodePoints(curve, tail.subarray(128))];

  const [rowsDigest, padPrefix] = [computeRowsDigest(extendDigest, part), computeDigest('pads', extendDigest)];
  const bits = rows.map((_, row) => getBit(choices, row));
  const outputs = rows.map((value, row) => splitBlocks(hashBlock(padPrefix, value, row, 3 * scalarSize), scalarSize)
    .map((pad, component) => bytesToNumberLE(pad) + getElement(bits, row) * getElement(corrections, 3 * row + component)));
  const theta = [...[0, 1].map((component) => readScalar(computeDigest('check-weight', rowsDigest, Uint8Array.of(component)))), 1n];
  const checkValues = outputs.map((output, row) => encodeScalar(sumProducts(theta, output) - getElement(bits, row) * eta));
  if (!equalBytes(computeDigest('product-check', rowsDigest, concatBytes(...checkValues)), mu)) return false;

  const gadgetStream = expandDigest(computeDigest('gadget', rowsDigest, tail.subarray(0, 64)), productRowCount * scalarSize);
  const gadget = splitBlocks(gadgetStream, scalarSize).map(readScalar);
  const chi = sumProducts(gadget, bits);
  return inputs.every((input, component) => {
    const share = sumProducts(gadget, outputs.map((output) => getElement(output, component))) + chi * getElement(gamma, component);
    return multiplyPoint(curve, input, chi).equals(getElement(commitments, component).add(multiplyPoint(curve, curve.generator, share)));
  });
}

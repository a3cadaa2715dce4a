// docs/ecdsa-protocol.md, section "Extend". A column is an integer whose bit m is that of row m.
import { bytesToNumberLE, equalBytes, numberToBytesLE } from '@noble/curves/utils.js';
import { concatBytes } from '@noble/hashes/utils.js';
import { splitBlocks } from '../encoding.ts';
import { getElement } from '../refusal.ts';
import { type answerSetup, type buildSetup, columnCount } from './base-ot.ts';
import { computeDigest, encodeBlock, expandDigest, getBit, hashBlock } from './hashes.ts';

export const productRowCount = 696;
const checkRowCount = 136;
const columnSize = (productRowCount + checkRowCount) / 8;
const correctionsEnd = 64 + (columnCount - 1) * columnSize;
export const extendSize = correctionsEnd + checkRowCount / 8 + 32;

function expandKey(pairId: Uint8Array, salt: Uint8Array, column: number, key: bigint): bigint {
  return bytesToNumberLE(hashBlock(computeDigest('columns', pairId, salt), key, column, columnSize));
}

function transposeColumns(columns: bigint[], rowCount: number): bigint[] {
  return Array.from({ length: rowCount }, (_, row) => columns.reduceRight((bits, column) => (bits << 1n) | getBit(column, row), 0n));
}

function computeParity(bits: bigint): bigint {
  for (let width = 512n; width > 0n; width /= 2n) bits ^= bits >> width;
  return bits & 1n;
}

/** Returns the function that multiplies M by a column. */
function deriveCheckMatrix(pairId: Uint8Array, setupId: Uint8Array, saltAndCorrections: Uint8Array) {
  const stream = expandDigest(computeDigest('check-matrix', pairId, setupId, saltAndCorrections), (checkRowCount * productRowCount) / 8);
  const rows = splitBlocks(stream, productRowCount / 8).map((left, row) => bytesToNumberLE(left) | (1n << BigInt(productRowCount + row)));
  return (column: bigint) => rows.reduceRight((bits, row) => (bits << 1n) | computeParity(row & column), 0n);
}

function hashCheckRows(pairId: Uint8Array, hashedColumns: bigint[]): Uint8Array {
  return computeDigest('check-rows', pairId, concatBytes(...transposeColumns(hashedColumns, checkRowCount).map(encodeBlock)));
}

/** Rebuilds the receiver's Extend part of the fresh pass, with its choices β and the rows of V. */
export function buildExtension(pairId: Uint8Array, salt: Uint8Array, { setupId, reply, keys }: ReturnType<typeof answerSetup>) {
  const columns = keys.map(([key], column) => expandKey(pairId, salt, column, key));
  const differences = keys.map(([, key], column) => getElement(columns, column) ^ expandKey(pairId, salt, column, key));
  const choices = getElement(differences, 0);
  const body = concatBytes(salt, ...differences.slice(1).map((difference) => numberToBytesLE(difference ^ choices, columnSize)));
  const hashColumn = deriveCheckMatrix(pairId, setupId, body);
  const part = concatBytes(reply, body, numberToBytesLE(hashColumn(choices), checkRowCount / 8), hashCheckRows(pairId, columns.map(hashColumn)));
  return { part, choices, rows: transposeColumns(columns, productRowCount) };
}

type SenderSetup = ReturnType<ReturnType<typeof buildSetup>['finishSetup']>;

/** Repeats the sender's check of an Extend part of `extendSize` bytes. */
export function isExtensionValid(pairId: Uint8Array, { setupId, delta, keys }: SenderSetup, part: Uint8Array): boolean {
  const salt = part.subarray(32, 64);
  const corrections = [0n, ...splitBlocks(part.subarray(64, correctionsEnd), columnSize).map((bytes) => bytesToNumberLE(bytes))];
  const hashedChoices = bytesToNumberLE(part.subarray(correctionsEnd, -32));
  const hashColumn = deriveCheckMatrix(pairId, setupId, part.subarray(32, correctionsEnd));
  const hashedColumns = keys.map((key, column) => {
    const choice = getBit(delta, column);
    return hashColumn(expandKey(pairId, salt, column, key) ^ (choice * getElement(corrections, column))) ^ (choice * hashedChoices);
  });
  return equalBytes(hashCheckRows(pairId, hashedColumns), part.subarray(-32));
}

// The encodings and the hash H of docs/protocol.md, section "Encoding".
import { sha256 } from '@noble/hashes/sha2.js';
import { concatBytes, utf8ToBytes } from '@noble/hashes/utils.js';
import { getElement, refuseUnless } from './refusal.ts';

/** Maximum field sizes in bytes, and maximum integer values. */
export const limits = {
  point: 33,
  proof: 128,
  body: 8192,
  padTags: 1024,
  encryption: 32768,
  previousCommitments: 2112,
  memberCount: 64,
  uint8: 255,
  uint32: 2 ** 32 - 1,
} as const;

/** An argument of H. Integers are encoded as `uint`, and strings as UTF-8. */
export type HashField = Uint8Array | string | number | bigint;

export function encodeUint(value: number | bigint): Uint8Array {
  const bytes: number[] = [];
  let remainder = BigInt(value);
  for (; remainder >= 0x80n; remainder >>= 7n) bytes.push(Number(remainder & 0x7fn) | 0x80);
  return Uint8Array.from([...bytes, Number(remainder)]);
}

/** Encodes `field` with its length prefix, as the type `bytes`. */
export function encodeField(field: HashField): Uint8Array {
  const content = field instanceof Uint8Array ? field : typeof field === 'string' ? utf8ToBytes(field) : encodeUint(field);
  return concatBytes(encodeUint(content.length), content);
}

/** Computes H(tag, fields...). */
export function hashFields(tag: string, ...fields: HashField[]): Uint8Array {
  return sha256(concatBytes(...[`keyforge/v1/${tag}`, ...fields].map(encodeField)));
}

/** Returns the `set` value of distinct, 1-based `indices`. */
export function encodeSet(indices: number[]): bigint {
  return indices.reduce((set, index) => set | (1n << BigInt(index - 1)), 0n);
}

/** Splits `bytes`, whose length is a multiple of `blockSize`, into blocks. */
export function splitBlocks(bytes: Uint8Array, blockSize: number): Uint8Array[] {
  return Array.from({ length: bytes.length / blockSize }, (_, i) => bytes.subarray(i * blockSize, (i + 1) * blockSize));
}

/** A strict sequential decoder. `subject` names the input in refusals. */
export class ByteReader {
  private offset = 0;

  constructor(
    private readonly input: Uint8Array,
    private readonly subject: string,
  ) {}

  getOffset(): number {
    return this.offset;
  }

  readFixed(size: number): Uint8Array {
    refuseUnless(this.offset + size <= this.input.length, `${this.subject} is truncated at offset ${this.offset}`);
    this.offset += size;
    return this.input.subarray(this.offset - size, this.offset);
  }

  readUint64(): bigint {
    const location = `${this.subject}: the integer at offset ${this.offset}`;
    let value = 0n;
    for (let shift = 0n; ; shift += 7n) {
      const byte = getElement(this.readFixed(1), 0);
      value |= BigInt(byte & 0x7f) << shift;
      refuseUnless(shift < 64n && value < 1n << 64n, `${location} exceeds 64 bits`);
      if (byte < 0x80) {
        refuseUnless(byte !== 0 || shift === 0n, `${location} is not minimally encoded`);
        return value;
      }
    }
  }

  readUint(maximum: number): number {
    const value = this.readUint64();
    refuseUnless(value <= maximum, `${this.subject}: the integer ${value} exceeds the limit ${maximum}`);
    return Number(value);
  }

  readBytes(maximumSize: number): Uint8Array {
    return this.readFixed(this.readUint(maximumSize));
  }

  requireEnd(): void {
    const trailingCount = this.input.length - this.offset;
    refuseUnless(trailingCount === 0, `${this.subject} has ${trailingCount} trailing bytes`);
  }
}

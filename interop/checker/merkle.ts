// RFC 9162, section 2.1.3.2.
import { equalBytes } from '@noble/curves/utils.js';
import { sha256 } from '@noble/hashes/sha2.js';
import { concatBytes } from '@noble/hashes/utils.js';
import { splitBlocks } from './encoding.ts';
import { refuseUnless } from './refusal.ts';

const hashSize = 32;

/** Refuses unless `proof` shows that `entry` has `index`, which is below `size`, in the tree with `root`. */
export function requireInclusion({ size, root }: { size: number; root: Uint8Array }, index: number, entry: Uint8Array, proof: Uint8Array): void {
  const reason = `the checkpoint does not contain the entry with index ${index}`;
  refuseUnless(proof.length % hashSize === 0, reason);
  let [node, lastNode] = [BigInt(index), BigInt(size - 1)];
  let hash: Uint8Array = sha256(concatBytes(Uint8Array.of(0), entry));
  for (const sibling of splitBlocks(proof, hashSize)) {
    refuseUnless(lastNode > 0n, reason);
    const isRightChild = node % 2n === 1n || node === lastNode;
    hash = sha256(concatBytes(Uint8Array.of(1), ...(isRightChild ? [sibling, hash] : [hash, sibling])));
    while (isRightChild && node % 2n === 0n && node > 0n) [node, lastNode] = [node >> 1n, lastNode >> 1n];
    [node, lastNode] = [node >> 1n, lastNode >> 1n];
  }
  refuseUnless(lastNode === 0n && equalBytes(hash, root), reason);
}

// docs/protocol.md, section "Signed messages".
import { equalBytes } from '@noble/curves/utils.js';
import { sha512 } from '@noble/hashes/sha2.js';
import { concatBytes } from '@noble/hashes/utils.js';
import {
  type Curve, type Point, decodePoint, decodePoints, decodeScalars, ed25519Curve, evaluateCommitments,
  multiplyPoint, reduceDigest, scalarSize, verifySignature,
} from './curves.ts';
import type { Descriptor, Member } from './descriptor.ts';
import { ByteReader, encodeField, encodeSet, hashFields } from './encoding.ts';
import type { Header, Receipt } from './files.ts';
import { verifyPossession } from './proofs.ts';
import { catchRefusal, getElement, refuseUnless } from './refusal.ts';

export const padTagSize = 16;

/** A header whose signature is valid under `descriptor`. */
export interface VerifiedHeader extends Header {
  descriptor: Descriptor;
  signer: Member;
  digest: Uint8Array;
}

/** A well-formed dealing. */
export interface Dealing {
  commitments: Point[];
  ciphertexts: bigint[];
}

/** Returns the member with the 1-based `index`. `role` names the index in a refusal. */
export function getMember(members: Member[], index: number, role: string): Member {
  const member = members[index - 1];
  refuseUnless(member !== undefined, `${role} ${index} is outside 1 to ${members.length}`);
  return member;
}

export function requireSignature(key: Uint8Array, digest: Uint8Array, signature: Uint8Array, messageName: string): void {
  refuseUnless(verifySignature(key, digest, signature), `the signature of the ${messageName} is invalid`);
}

export function verifyHeader(descriptor: Descriptor, header: Header): VerifiedHeader {
  const signer = getMember(descriptor.dealers, header.dealer, 'dealer');
  const digest = hashFields('header', descriptor.context, header.dealer, header.constant, header.bodyDigest);
  requireSignature(signer.signingKey, digest, header.signature, 'header');
  return { ...header, descriptor, signer, digest };
}

/** Refuses a `body` that `header` does not sign. Returns undefined if the dealing is not well formed. */
export function decodeDealing(header: VerifiedHeader, body: Uint8Array): Dealing | undefined {
  refuseUnless(equalBytes(hashFields('body', body), header.bodyDigest), 'the body does not match header.body_digest');
  const { context, curve, threshold, members, previousCommitments } = header.descriptor;
  return catchRefusal(() => {
    const reader = new ByteReader(body, 'body');
    const constant = decodePoint(curve, header.constant);
    const commitments = [constant, ...decodePoints(curve, reader.readFixed((threshold - 1) * curve.pointSize))];
    const possession = reader.readFixed(curve.pointSize + scalarSize);
    const ciphertexts = decodeScalars(curve, reader.readFixed(members.length * scalarSize));
    reader.requireEnd();
    if (!verifyPossession(curve, hashFields('possession', context, header.dealer), header.constant, possession)) return undefined;
    if (previousCommitments && !constant.equals(evaluateCommitments(curve, previousCommitments, header.dealer))) return undefined;
    return { commitments, ciphertexts };
  });
}

/** Computes S(tag, pair key, context, first, second) from the Diffie-Hellman point `sharedSecret`. */
export function deriveScalar(curve: Curve, tag: string, sharedSecret: Point, context: Uint8Array, first: number, second: number): bigint {
  const pairKey = hashFields('pair-key', ed25519Curve.encodePublic(sharedSecret));
  return reduceDigest(curve, sha512(concatBytes(encodeField(`keyforge/v1/${tag}`), pairKey, context, Uint8Array.of(first, second))));
}

/** Computes pad(d, member). */
export function derivePad({ descriptor, dealer }: VerifiedHeader, member: number, sharedSecret: Point): bigint {
  return deriveScalar(descriptor.curve, 'pad', sharedSecret, descriptor.context, dealer, member);
}

/** Computes pad(d, member)·G. */
export function derivePadPoint(header: VerifiedHeader, member: number, sharedSecret: Point): Point {
  const { curve } = header.descriptor;
  return multiplyPoint(curve, curve.generator, derivePad(header, member, sharedSecret));
}

/** Computes Q(d, member). */
export function computeImpliedPadPoint({ curve }: Descriptor, dealing: Dealing, member: number): Point {
  const ciphertextPoint = multiplyPoint(curve, curve.generator, getElement(dealing.ciphertexts, member - 1));
  return ciphertextPoint.subtract(evaluateCommitments(curve, dealing.commitments, member));
}

/** Checks the dealer and the signature of `receipt`, and returns the receipt digest. */
export function verifyReceipt(header: VerifiedHeader, receipt: Receipt): Uint8Array {
  refuseUnless(receipt.dealer === header.dealer, `the receipt names dealer ${receipt.dealer}, expected ${header.dealer}`);
  const digest = hashFields('receipt', header.descriptor.context, header.dealer, header.digest, encodeSet(receipt.recipients), receipt.padTags);
  requireSignature(header.signer.signingKey, digest, receipt.signature, 'receipt');
  return digest;
}

export function isReceiptWellFormed({ members, threshold }: Descriptor, { recipients, padTags }: Receipt, hasPadSelection: boolean): boolean {
  return (
    recipients.length >= 1 &&
    recipients.length <= members.length - threshold &&
    recipients.every((index) => index <= members.length) &&
    (hasPadSelection || padTags.length === padTagSize * recipients.length)
  );
}

/** Reports whether the well-formed `receipt` has the tag of `padPoint` for its recipient `member`. */
export function hasPadTag({ context, curve }: Descriptor, receipt: Receipt, member: number, padPoint: Point): boolean {
  const expected = hashFields('pad-tag', context, receipt.dealer, member, curve.encodePublic(padPoint)).subarray(0, padTagSize);
  return equalBytes(getPadTag(receipt, member), expected);
}

export function getPadTag({ recipients, padTags }: Receipt, member: number): Uint8Array {
  const offset = padTagSize * recipients.indexOf(member);
  return padTags.subarray(offset, offset + padTagSize);
}

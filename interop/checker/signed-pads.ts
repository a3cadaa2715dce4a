// docs/signed-pads.md.
import { bytesToHex, equalBytes, numberToBytesBE, numberToBytesLE } from '@noble/curves/utils.js';
import { type Curve, type Point, decodePoint, decodeScalars, ed25519Curve, multiplyPoint, scalarSize, verifySignature } from './curves.ts';
import type { Descriptor } from './descriptor.ts';
import { ByteReader, hashFields, limits } from './encoding.ts';
import type { Receipt } from './files.ts';
import {
  type Dealing, type VerifiedHeader, computeImpliedPadPoint, derivePad, deriveScalar, getMember, getPadTag, padTagSize,
} from './messages.ts';
import { verifySharedSecret } from './proofs.ts';
import { catchRefusal, getElement, refuseUnless } from './refusal.ts';

const nonceSize = 16;
const nodeSize = 32;
const maximumPathSize = 512;

/** The part of a receipt that follows its tags. */
export interface PadSelection {
  nonce: Uint8Array;
  indices: number[];
}

type SignedPad = ReturnType<typeof readSignedPad>;

function readSignedPad(reader: ByteReader) {
  return {
    index: reader.readUint(limits.uint32),
    commitment: reader.readBytes(limits.point),
    path: reader.readBytes(maximumPathSize),
    signature: reader.readFixed(64),
  };
}

/** Returns undefined unless the version has signed pads, and exactly one index per recipient follows the tags. */
export function decodePadSelection({ hasSignedPads }: Descriptor, { recipients, padTags }: Receipt): PadSelection | undefined {
  if (!hasSignedPads) return undefined;
  return catchRefusal(() => {
    const reader = new ByteReader(padTags, 'pad_tags');
    reader.readFixed(padTagSize * recipients.length);
    const nonce = reader.readFixed(nonceSize);
    const indices = Array.from({ length: reader.readUint(limits.memberCount) }, () => reader.readUint(limits.uint32));
    reader.requireEnd();
    return indices.length === recipients.length ? { nonce, indices } : undefined;
  });
}

function computeStream({ descriptor, signer }: VerifiedHeader, member: number, nonce: Uint8Array): Uint8Array {
  const { signingKey, exchangeKey } = getMember(descriptor.members, member, 'recipient');
  return hashFields('pad-stream', descriptor.clusterId, descriptor.curve.id, signer.signingKey, signer.exchangeKey, signingKey, exchangeKey, nonce);
}

function deriveSignedPad(curve: Curve, sharedSecret: Point, stream: Uint8Array, index: number): bigint {
  return deriveScalar(curve, 'signed-pad', sharedSecret, hashFields('pad-index', stream, index), 0, 0);
}

function isAuthentic(signingKey: Uint8Array, stream: Uint8Array, { index, commitment, path, signature }: SignedPad): boolean {
  let node = hashFields('pad-leaf', stream, index, commitment);
  for (let offset = 0; offset < path.length; offset += nodeSize) {
    const sibling = path.subarray(offset, offset + nodeSize);
    node = bytesToHex(node) <= bytesToHex(sibling) ? hashFields('pad-node', node, sibling) : hashFields('pad-node', sibling, node);
  }
  return verifySignature(signingKey, hashFields('pad-root', node), signature);
}

function hasDifferenceTag({ context }: Descriptor, receipt: Receipt, member: number, difference: Uint8Array): boolean {
  return equalBytes(getPadTag(receipt, member), hashFields('pad-difference-tag', context, receipt.dealer, member, difference).subarray(0, padTagSize));
}

/** Reports whether the well-formed `receipt` has the tag of the true difference for its recipient `member`. */
export function hasTrueDifference(header: VerifiedHeader, receipt: Receipt, selection: PadSelection, member: number, sharedSecret: Point): boolean {
  const { curve } = header.descriptor;
  const index = getElement(selection.indices, receipt.recipients.indexOf(member));
  const signedPad = deriveSignedPad(curve, sharedSecret, computeStream(header, member, selection.nonce), index);
  const difference = (derivePad(header, member, sharedSecret) + curve.order - signedPad) % curve.order;
  const encodeScalar = curve === ed25519Curve ? numberToBytesLE : numberToBytesBE;
  return hasDifferenceTag(header.descriptor, receipt, member, encodeScalar(difference, scalarSize));
}

/** Reports whether `encryption` is valid for the well-formed `receipt`. */
export function verifyPadUses(header: VerifiedHeader, dealing: Dealing, receipt: Receipt, selection: PadSelection, encryption: Uint8Array): boolean {
  const { descriptor } = header;
  const { curve, members } = descriptor;
  const isValid = catchRefusal(() => {
    const reader = new ByteReader(encryption, 'encryption');
    const uses = Array.from({ length: reader.readUint(limits.memberCount) }, () => ({ difference: reader.readFixed(scalarSize), pad: readSignedPad(reader) }));
    reader.requireEnd();
    return uses.length === receipt.recipients.length && uses.every(({ difference, pad }, position) => {
      const member = getElement(receipt.recipients, position);
      const differencePoint = multiplyPoint(curve, curve.generator, getElement(decodeScalars(curve, difference), 0));
      return (
        pad.index === selection.indices[position] &&
        hasDifferenceTag(descriptor, receipt, member, difference) &&
        isAuthentic(getMember(members, member, 'recipient').signingKey, computeStream(header, member, selection.nonce), pad) &&
        computeImpliedPadPoint(descriptor, dealing, member).subtract(differencePoint).equals(decodePoint(curve, pad.commitment))
      );
    });
  });
  return isValid ?? false;
}

/** Returns the member that the encoded pad complaint of the dealer of `header` convicts, or throws a RefusalError. */
export function judgePadComplaint(header: VerifiedHeader, encoded: Uint8Array) {
  const { curve, members, hasSignedPads } = header.descriptor;
  const reader = new ByteReader(encoded, 'pad_complaint');
  const member = reader.readUint(limits.uint8);
  const nonce = reader.readFixed(nonceSize);
  const pad = readSignedPad(reader);
  const sharedSecret = reader.readBytes(limits.point);
  const proof = reader.readBytes(limits.proof);
  reader.requireEnd();
  refuseUnless(hasSignedPads, "the descriptor's version has no signed pads");
  const recipient = getMember(members, member, 'recipient');
  const stream = computeStream(header, member, nonce);
  refuseUnless(isAuthentic(recipient.signingKey, stream, pad), `pad ${pad.index} is not signed by member ${member}`);
  const statement = {
    label: hashFields('pad-complaint-proof', stream, pad.index, pad.commitment),
    publicKey: decodePoint(ed25519Curve, header.signer.exchangeKey),
    peerKey: decodePoint(ed25519Curve, recipient.exchangeKey),
    sharedSecret,
  };
  const secret = verifySharedSecret(ed25519Curve, statement, proof);
  refuseUnless(secret !== undefined, 'the proof of the shared secret is invalid');
  const expected = multiplyPoint(curve, curve.generator, deriveSignedPad(curve, secret, stream, pad.index));
  refuseUnless(catchRefusal(() => decodePoint(curve, pad.commitment).equals(expected)) !== true, `the commitment to pad ${pad.index} is valid`);
  return recipient;
}

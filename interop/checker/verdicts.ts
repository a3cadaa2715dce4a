// docs/protocol.md, section "Verdicts".
import { equalBytes } from '@noble/curves/utils.js';
import { type Point, decodePoint, ed25519Curve } from './curves.ts';
import type { Descriptor, Member } from './descriptor.ts';
import { hashFields } from './encoding.ts';
import { verifyEncryption } from './encryption.ts';
import type { Complaint, DealingEvidence, Header, Justification, Receipt } from './files.ts';
import {
  type Dealing, type VerifiedHeader, computeImpliedPadPoint, decodeDealing, derivePadPoint, getMember,
  hasPadTag, isReceiptWellFormed, requireSignature, verifyHeader, verifyReceipt,
} from './messages.ts';
import { verifySharedSecret } from './proofs.ts';
import { RefusalError, refuseUnless } from './refusal.ts';
import { decodePadSelection, hasTrueDifference, judgePadComplaint, verifyPadUses } from './signed-pads.ts';

export type Offense = 'equivocation' | 'malformed-dealing' | 'invalid-share' | 'false-complaint' | 'invalid-justification'
  | 'invalid-extension' | 'invalid-product' | 'invalid-ecdsa-partial-signature'
  | 'invalid-partial-signature' | 'invalid-pad';

export interface Verdict {
  offense: Offense;
  culprit: Member;
}

function requireDealing(header: VerifiedHeader, body: Uint8Array): Dealing {
  const dealing = decodeDealing(header, body);
  refuseUnless(dealing !== undefined, `the dealing of dealer ${header.dealer} is not well formed`);
  return dealing;
}

function judgeEquivocation(header: VerifiedHeader, conflictingHeader: Header): Verdict {
  refuseUnless(conflictingHeader.dealer === header.dealer, `the headers name dealers ${header.dealer} and ${conflictingHeader.dealer}`);
  const { digest } = verifyHeader(header.descriptor, conflictingHeader);
  refuseUnless(!equalBytes(digest, header.digest), 'the headers have the same constant and body digest');
  return { offense: 'equivocation', culprit: header.signer };
}

function judgeDealing(header: VerifiedHeader, body: Uint8Array): Verdict {
  refuseUnless(decodeDealing(header, body) === undefined, `the dealing of dealer ${header.dealer} is well formed`);
  return { offense: 'malformed-dealing', culprit: header.signer };
}

function judgeComplaint(header: VerifiedHeader, complaint: Complaint, subject: Uint8Array, isShareValid: (sharedSecret: Point) => boolean): Verdict {
  const { context, members } = header.descriptor;
  const { sharedSecret, proof } = complaint;
  const accuser = getMember(members, complaint.accuser, 'accuser');
  const digest = hashFields('complaint', context, complaint.accuser, header.dealer, subject, sharedSecret, proof);
  requireSignature(accuser.signingKey, digest, complaint.signature, 'complaint');
  const statement = {
    label: hashFields('complaint-proof', context, complaint.accuser, header.dealer, subject),
    publicKey: decodePoint(ed25519Curve, accuser.exchangeKey),
    peerKey: decodePoint(ed25519Curve, header.signer.exchangeKey),
    sharedSecret,
  };
  const secret = verifySharedSecret(ed25519Curve, statement, proof);
  if (!secret || isShareValid(secret)) return { offense: 'false-complaint', culprit: accuser };
  return { offense: 'invalid-share', culprit: header.signer };
}

function judgeDealingComplaint(header: VerifiedHeader, body: Uint8Array, complaint: Complaint): Verdict {
  const dealing = requireDealing(header, body);
  return judgeComplaint(header, complaint, header.digest, (secret) =>
    derivePadPoint(header, complaint.accuser, secret).equals(computeImpliedPadPoint(header.descriptor, dealing, complaint.accuser)),
  );
}

function judgeReceiptComplaint(header: VerifiedHeader, receipt: Receipt, complaint: Complaint): Verdict {
  const digest = verifyReceipt(header, receipt);
  const selection = decodePadSelection(header.descriptor, receipt);
  refuseUnless(isReceiptWellFormed(header.descriptor, receipt, selection !== undefined), 'the receipt is not well formed');
  refuseUnless(receipt.recipients.includes(complaint.accuser), `accuser ${complaint.accuser} is not a recipient of the receipt`);
  return judgeComplaint(header, complaint, digest, (secret) =>
    selection
      ? hasTrueDifference(header, receipt, selection, complaint.accuser, secret)
      : hasPadTag(header.descriptor, receipt, complaint.accuser, derivePadPoint(header, complaint.accuser, secret)),
  );
}

function judgeJustification(header: VerifiedHeader, body: Uint8Array, { receipt, encryption, signature }: Justification): Verdict {
  const { descriptor } = header;
  const { context, curve, keyCurve, members } = descriptor;
  const dealing = requireDealing(header, body);
  const label = verifyReceipt(header, receipt);
  requireSignature(header.signer.signingKey, hashFields('justification', context, header.dealer, label, encryption), signature, 'justification');
  const selection = decodePadSelection(descriptor, receipt);
  const isWellFormed = isReceiptWellFormed(descriptor, receipt, selection !== undefined);
  if (isWellFormed && selection) {
    refuseUnless(!verifyPadUses(header, dealing, receipt, selection, encryption), `the justification of dealer ${header.dealer} is valid`);
  } else if (isWellFormed) {
    const recipients = receipt.recipients.map((index) => ({ index, key: decodePoint(keyCurve, getMember(members, index, 'recipient').encryptionKey) }));
    const isValid =
      recipients.every(({ index }) => hasPadTag(descriptor, receipt, index, computeImpliedPadPoint(descriptor, dealing, index))) &&
      verifyEncryption(keyCurve, { label, shareCurve: curve, commitments: dealing.commitments, recipients }, encryption);
    refuseUnless(!isValid, `the justification of dealer ${header.dealer} is valid`);
  }
  return { offense: 'invalid-justification', culprit: header.signer };
}

/** Returns the member that `evidence` convicts, or throws a RefusalError. */
export function judgeEvidence(descriptor: Descriptor, evidence: DealingEvidence): Verdict {
  const { body, conflictingHeader, complaint, receipt, justification, padComplaint } = evidence;
  const header = verifyHeader(descriptor, evidence.header);
  const optionalCount = [conflictingHeader, complaint, receipt, justification, padComplaint].filter(Boolean).length;
  if (optionalCount === 0) return judgeDealing(header, body);
  if (optionalCount === 1 && complaint) return judgeDealingComplaint(header, body, complaint);
  if (optionalCount === 1 && justification) return judgeJustification(header, body, justification);
  if (optionalCount === 1 && conflictingHeader && body.length === 0) return judgeEquivocation(header, conflictingHeader);
  if (optionalCount === 1 && padComplaint && body.length === 0) return { offense: 'invalid-pad', culprit: judgePadComplaint(header, padComplaint) };
  if (optionalCount === 2 && receipt && complaint && body.length === 0) return judgeReceiptComplaint(header, receipt, complaint);
  throw new RefusalError('the combination of body and optional fields is not one of the six forms of evidence');
}

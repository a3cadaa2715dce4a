// docs/ecdsa-protocol.md, section "Evidence".
import { equalBytes } from '@noble/curves/utils.js';
import { concatBytes } from '@noble/hashes/utils.js';
import { decodePoint, secp256k1Curve } from '../curves.ts';
import { ByteReader, limits } from '../encoding.ts';
import { getElement, refuseUnless } from '../refusal.ts';
import { type Attempt, type Envelope, findOffset, passes, readAttempt, readEnvelope, rounds } from './attempt.ts';
import { answerSetup, buildSetup, setupSize } from './base-ot.ts';
import { buildExtension, extendSize, isExtensionValid } from './extension.ts';
import { computeDigest } from './hashes.ts';
import { isPartialValid, maximumViewSize } from './partial.ts';
import { computeRowsDigest, etaOffset, isProductValid, multiplySize } from './product.ts';

/** Returns the digest of the last of a pair's parts in the fresh pass. */
function chainParts(pairId: Uint8Array, ...parts: Uint8Array[]): Uint8Array {
  return parts.reduce((previous, part, offset) => computeDigest('part', pairId, previous, Uint8Array.of(rounds.setup + offset), part), new Uint8Array(32));
}

function readOpening(reader: ByteReader, attempt: Attempt, { author, pass, round, partDigests }: Envelope) {
  const [accuser, seed] = [reader.readUint(limits.uint8), reader.readFixed(32)];
  const isProduct = round === rounds.multiply;
  const [setup, part] = [isProduct ? reader.readBytes(setupSize) : new Uint8Array(), reader.readBytes(multiplySize)];
  reader.requireEnd();
  refuseUnless(pass === passes.fresh && (isProduct || round === rounds.extend), `an envelope of pass ${pass} and round ${round} is evidence of nothing`);
  refuseUnless(accuser !== author, `signer ${author} accuses itself`);
  refuseUnless(part.length === (isProduct ? multiplySize : extendSize), `the part of round ${round} has ${part.length} bytes`);
  const signedDigest = getElement(partDigests, findOffset(attempt, accuser, 'accuser'));
  const pairId = computeDigest('pair', attempt.id, isProduct ? Uint8Array.of(author, accuser, pass) : Uint8Array.of(accuser, author, pass));
  const requireSignedParts = (...parts: Uint8Array[]) =>
    refuseUnless(equalBytes(chainParts(pairId, ...parts), signedDigest), 'the accused did not sign this answer to the part of the seed');
  return { pairId, seed, setup, part, requireSignedParts };
}

function judgeEnvelope(reader: ByteReader, attempt: Attempt, envelope: Envelope) {
  const { author, pass, round, broadcast } = envelope;
  if (round === rounds.sign) {
    const view = reader.readBytes(maximumViewSize);
    reader.requireEnd();
    refuseUnless(pass === passes.cached || pass === passes.fresh, `the envelope has the unknown pass ${pass}`);
    refuseUnless(!isPartialValid(attempt, envelope, view), `the partial signature of signer ${author} is valid`);
    return 'invalid-ecdsa-partial-signature' as const;
  }
  const { pairId, seed, setup, part, requireSignedParts } = readOpening(reader, attempt, envelope);
  if (round === rounds.extend) {
    const rebuilt = buildSetup(pairId, seed);
    requireSignedParts(rebuilt.part, part);
    refuseUnless(!isExtensionValid(pairId, rebuilt.finishSetup(part.subarray(0, 32)), part), `the extension of signer ${author} is valid`);
    return 'invalid-extension' as const;
  }
  const extension = buildExtension(pairId, computeDigest('first-salt', pairId, seed), answerSetup(pairId, seed, setup));
  const extendDigest = chainParts(pairId, setup, extension.part);
  requireSignedParts(setup, extension.part, concatBytes(computeRowsDigest(extendDigest, part), part.subarray(etaOffset)));
  const inputs = [decodePoint(secp256k1Curve, broadcast.subarray(32)), attempt.getPublicShare(author)];
  refuseUnless(!isProductValid(extension, extendDigest, part, inputs), `the product of signer ${author} is valid`);
  return 'invalid-product' as const;
}

/** Returns the signing key that `encoded` convicts, or throws a RefusalError. */
export function judgeEcdsaEvidence(encoded: Uint8Array) {
  const reader = new ByteReader(encoded, 'ecdsa_evidence');
  const attempt = readAttempt(reader, encoded);
  const envelope = readEnvelope(reader, encoded, attempt);
  const { clusterId, sessionId } = attempt;
  return { clusterId, sessionId, signingKey: envelope.signingKey, offense: judgeEnvelope(reader, attempt, envelope) };
}

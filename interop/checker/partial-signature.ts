// docs/signing-protocol.md, section "Encodings".
import { concatBytes } from '@noble/hashes/utils.js';
import { decodePoints, ed25519Curve, scalarSize, secp256k1Curve } from './curves.ts';
import { ByteReader, encodeField, encodeUint, hashFields, limits, splitBlocks } from './encoding.ts';
import { verifyPartialSignature } from './frost.ts';
import { requireSignature } from './messages.ts';
import { getElement, refuseUnless } from './refusal.ts';

const maximumTweakCount = 16;
const maximumMessageSize = 16384;

function readContext(reader: ByteReader) {
  const clusterId = reader.readFixed(16);
  const sessionId = reader.readFixed(16);
  const curveId = reader.readUint(limits.uint8);
  const curve = [ed25519Curve, secp256k1Curve].find(({ id }) => id === curveId);
  refuseUnless(curve !== undefined, `signing_evidence has the unknown curve ${curveId}`);
  const commitments = reader.readBytes(limits.memberCount * limits.point);
  refuseUnless(commitments.length > 0 && commitments.length % curve.pointSize === 0,
    `the commitments have ${commitments.length} bytes, expected a positive multiple of ${curve.pointSize}`);
  const authorizationDigest = reader.readFixed(32);
  const tweaks = Array.from({ length: reader.readUint(maximumTweakCount) }, () =>
    ({ value: reader.readFixed(scalarSize), isXOnly: reader.readUint(1) === 1 }));
  const message = reader.readBytes(maximumMessageSize);
  const digest = hashFields('signing-context', concatBytes(
    clusterId, sessionId, encodeUint(curveId), encodeField(commitments), authorizationDigest, encodeUint(tweaks.length),
    ...tweaks.flatMap(({ value, isXOnly }) => [value, encodeUint(Number(isXOnly))]), encodeField(message)));
  return { clusterId, sessionId, curve, commitments: decodePoints(curve, commitments), tweaks, message, digest };
}

/** Returns the signing key that signed an invalid partial signature in `encoded`, or throws a RefusalError. */
export function judgeSigningEvidence(encoded: Uint8Array) {
  const reader = new ByteReader(encoded, 'signing_evidence');
  const context = readContext(reader);
  const signerSet = reader.readUint64();
  const nonces = reader.readBytes(2 * limits.memberCount * limits.point);
  const signer = reader.readUint(limits.uint8);
  const signingKey = reader.readFixed(32);
  const value = reader.readFixed(scalarSize);
  const signature = reader.readFixed(64);
  reader.requireEnd();

  const attempt = concatBytes(encodeUint(signerSet), encodeField(nonces));
  const digest = hashFields('partial-signature', context.digest, signer, value, attempt);
  requireSignature(signingKey, digest, signature, 'partial signature');

  const indices = Array.from({ length: limits.memberCount }, (_, bit) => bit + 1)
    .filter((index) => (signerSet >> BigInt(index - 1)) & 1n);
  const nonceSize = 2 * context.curve.pointSize;
  refuseUnless(nonces.length === indices.length * nonceSize,
    `the nonces have ${nonces.length} bytes, expected ${indices.length * nonceSize}`);
  const signers = splitBlocks(nonces, nonceSize).map((nonce, offset) => ({ index: getElement(indices, offset), nonce }));
  refuseUnless(!verifyPartialSignature({ ...context, signers }, signer, value),
    `the partial signature of signer ${signer} is valid`);
  const { clusterId, sessionId } = context;
  return { clusterId, sessionId, signingKey, offense: 'invalid-partial-signature' as const };
}

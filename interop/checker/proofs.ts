// The proofs of possession and of a shared secret of docs/cryptography.md.
import { type Curve, type Point, combinePoints, decodePoint, decodeScalars, hashTranscript, reduceDigest, scalarSize } from './curves.ts';
import { catchRefusal, getElement } from './refusal.ts';

/** Verifies `proof`, which has one point and one scalar, for the wire point `key`. */
export function verifyPossession(curve: Curve, label: Uint8Array, key: Uint8Array, proof: Uint8Array): boolean {
  const isValid = catchRefusal(() => {
    const nonce = proof.subarray(0, curve.pointSize);
    const response = getElement(decodeScalars(curve, proof.subarray(curve.pointSize)), 0);
    const challenge = reduceDigest(curve, hashTranscript(curve, 'possession/challenge', label, key, nonce));
    const expected = combinePoints(curve, [curve.generator, decodePoint(curve, key)], [response, -challenge]);
    return expected.equals(decodePoint(curve, nonce));
  });
  return isValid ?? false;
}

export interface SharedSecretStatement {
  label: Uint8Array;
  publicKey: Point;
  peerKey: Point;
  /** The claimed Diffie-Hellman point, as a wire point. */
  sharedSecret: Uint8Array;
}

/** Returns the decoded shared secret, or undefined if `proof` is invalid. */
export function verifySharedSecret(curve: Curve, statement: SharedSecretStatement, proof: Uint8Array): Point | undefined {
  if (proof.length !== 2 * scalarSize) return undefined;
  return catchRefusal(() => {
    const { label, publicKey, peerKey } = statement;
    const secret = decodePoint(curve, statement.sharedSecret);
    const scalars = decodeScalars(curve, proof);
    const challenge = getElement(scalars, 0);
    const coefficients = [getElement(scalars, 1), -challenge];
    const generatorNonce = combinePoints(curve, [curve.generator, publicKey], coefficients);
    const peerNonce = combinePoints(curve, [peerKey, secret], coefficients);
    const points = [publicKey, peerKey, secret, generatorNonce, peerNonce].map(curve.encodePublic);
    const expected = reduceDigest(curve, hashTranscript(curve, 'shared-secret/challenge', label, ...points));
    return challenge === expected ? secret : undefined;
  });
}

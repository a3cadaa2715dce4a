// docs/ecdsa-protocol.md, section "Sign".
import { invert } from '@noble/curves/abstract/modular.js';
import { bytesToNumberBE, equalBytes } from '@noble/curves/utils.js';
import { concatBytes } from '@noble/hashes/utils.js';
import { type Point, combinePoints, decodePoints, decodeScalars, multiplyPoint, secp256k1Curve as curve } from '../curves.ts';
import { splitBlocks } from '../encoding.ts';
import { getElement, refuseUnless } from '../refusal.ts';
import { type Attempt, type Envelope, findOffset } from './attempt.ts';
import { computeDigest, readScalar, reduceScalar } from './hashes.ts';

const pairViewSize = 2 * curve.pointSize + 32;
export const maximumViewSize = 64 * (curve.pointSize + 2 * pairViewSize);

function computeLagrangeWeight({ joins }: Attempt, index: number): bigint {
  return joins.filter((other) => other.index !== index).reduce((weight, other) =>
    reduceScalar(weight * BigInt(other.index) * invert(reduceScalar(BigInt(other.index - index)), curve.order)), 1n);
}

/** Checks the proof of the partial signature in `envelope` under `view`. */
export function isPartialValid(attempt: Attempt, { author, broadcast }: Envelope, view: Uint8Array): boolean {
  const { joins } = attempt;
  const noncesSize = joins.length * curve.pointSize;
  refuseUnless(view.length === noncesSize + 2 * (joins.length - 1) * pairViewSize, `the view has ${view.length} bytes`);
  refuseUnless(equalBytes(computeDigest('view', attempt.id, view), broadcast.subarray(64, 96)), 'the partial signature has the digest of another view');
  const [u, w] = decodeScalars(curve, broadcast.subarray(0, 64)) as [bigint, bigint];
  const [challenge, response] = decodeScalars(curve, broadcast.subarray(96)) as [bigint, bigint];
  const nonces = decodePoints(curve, view.subarray(0, noncesSize));
  const nonce = nonces.reduce((sum, point) => sum.add(point));
  const r = bytesToNumberBE(curve.encodePublic(nonce).subarray(1));
  refuseUnless(r > 0n && r < curve.order, 'the sum of the nonce points cannot be used');
  const target = combinePoints(curve, [curve.generator, attempt.tweakedKey], [readScalar(attempt.messageDigest), r]);

  /** Returns A and B of one pair. */
  const computePairTerms = (sender: number, pairView: Uint8Array): [Point, Point] => {
    const commitments = decodePoints(curve, pairView.subarray(0, -32));
    const psi = getElement(decodeScalars(curve, pairView.subarray(-32)), 0);
    const shareTerm = getElement(commitments, 1).add(multiplyPoint(curve, attempt.getPublicShare(sender), psi));
    return [
      getElement(commitments, 0).add(multiplyPoint(curve, getElement(nonces, findOffset(attempt, sender, 'signer')), psi)),
      multiplyPoint(curve, shareTerm, computeLagrangeWeight(attempt, sender)),
    ];
  };
  const pairViews = splitBlocks(view.subarray(noncesSize), pairViewSize);
  let [maskedNonce, maskedTarget] = [multiplyPoint(curve, curve.generator, u), multiplyPoint(curve, curve.generator, w)];
  for (const [position, peer] of joins.filter(({ index }) => index !== author).entries()) {
    const sent = computePairTerms(author, getElement(pairViews, 2 * position));
    const received = computePairTerms(peer.index, getElement(pairViews, 2 * position + 1));
    maskedNonce = maskedNonce.subtract(sent[0].subtract(received[0]));
    maskedTarget = maskedTarget.subtract(multiplyPoint(curve, sent[1].subtract(received[1]), r));
  }
  const points = [nonce, target, maskedNonce, maskedTarget,
    combinePoints(curve, [nonce, maskedNonce], [response, -challenge]), combinePoints(curve, [target, maskedTarget], [response, -challenge])];
  return challenge === readScalar(computeDigest('challenge', attempt.id, Uint8Array.of(author), broadcast.subarray(0, 64),
    concatBytes(...points.map(curve.encodePublic))));
}

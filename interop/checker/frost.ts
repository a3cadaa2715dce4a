// Verification of partial signatures: "Threshold signatures" in docs/cryptography.md.
import { invert, mod } from '@noble/curves/abstract/modular.js';
import { schnorr } from '@noble/curves/secp256k1.js';
import { numberToBytesBE, numberToBytesLE } from '@noble/curves/utils.js';
import { sha512 } from '@noble/hashes/sha2.js';
import { concatBytes, utf8ToBytes } from '@noble/hashes/utils.js';
import {
  type Curve, type Point, decodePoints, decodeScalars, ed25519Curve, evaluateCommitments, multiplyPoint, reduceDigest,
  scalarSize,
} from './curves.ts';
import { catchRefusal, getElement, refuseUnless } from './refusal.ts';

const maxSignerIndex = 128;

/** The public inputs of one signing attempt. */
export interface SigningSession {
  curve: Curve;
  commitments: Point[];
  tweaks: { value: Uint8Array; isXOnly: boolean }[];
  /** In ascending order of share index. A nonce is two wire points. */
  signers: { index: number; nonce: Uint8Array }[];
  message: Uint8Array;
}

interface DecodedSigner {
  index: number;
  hiding: Point;
  binding: Point;
}

/** z is valid if z·G = noncePoints[position] + challenge·λ·F(index). Both fields include their signs. */
interface SessionValues {
  noncePoints: Point[];
  challenge: bigint;
}

function sumPoints(curve: Curve, points: Point[]): Point {
  return points.reduce((sum, point) => sum.add(point), curve.identity);
}

function decodeScalar(curve: Curve, bytes: Uint8Array): bigint {
  refuseUnless(bytes.length === scalarSize, `a scalar has ${bytes.length} bytes, expected ${scalarSize}`);
  return getElement(decodeScalars(curve, bytes), 0);
}

function decodeSigners({ curve, commitments, signers }: SigningSession): DecodedSigner[] {
  refuseUnless(signers.length >= commitments.length, `${signers.length} signers are fewer than the threshold`);
  return signers.map(({ index, nonce }, position) => {
    const previousIndex = signers[position - 1]?.index ?? 0;
    refuseUnless(index > previousIndex && index <= maxSignerIndex, `signer index ${index} is out of order or range`);
    refuseUnless(nonce.length === 2 * curve.pointSize, `the nonce of signer ${index} has ${nonce.length} bytes`);
    const points = decodePoints(curve, nonce);
    return { index, hiding: getElement(points, 0), binding: getElement(points, 1) };
  });
}

function computeRfc9591Values(session: SigningSession, key: Point, signers: DecodedSigner[]): SessionValues {
  const { curve, tweaks, message } = session;
  refuseUnless(tweaks.length === 0, 'tweaks need a secp256k1 key');
  const hashLabeled = (label: string, ...fields: Uint8Array[]) =>
    sha512(concatBytes(utf8ToBytes(`FROST-ED25519-SHA512-v1${label}`), ...fields));
  const signerList = signers.flatMap(({ index, hiding, binding }) =>
    [numberToBytesLE(index, scalarSize), hiding.toBytes(), binding.toBytes()]);
  const prefix = concatBytes(key.toBytes(), hashLabeled('msg', message), hashLabeled('com', ...signerList));
  const noncePoints = signers.map(({ index, hiding, binding }) => {
    const factor = reduceDigest(curve, hashLabeled('rho', prefix, numberToBytesLE(index, scalarSize)));
    return hiding.add(multiplyPoint(curve, binding, factor));
  });
  const groupNonce = sumPoints(curve, noncePoints);
  refuseUnless(!groupNonce.is0(), 'the group nonce is the identity');
  const challenge = reduceDigest(curve, sha512(concatBytes(groupNonce.toBytes(), key.toBytes(), message)));
  return { noncePoints, challenge };
}

const getParitySign = (point: Point): bigint => (point.toBytes()[0] === 2 ? 1n : -1n);
const encodeXOnly = (point: Point): Uint8Array => point.toBytes().subarray(1);

/** Returns the x-only tweaked key, and the sign with which the shares enter its secret. */
function applyTweaks({ curve, tweaks }: SigningSession, key: Point): { outputKey: Uint8Array; shareSign: bigint } {
  let shareSign = 1n;
  for (const { value, isXOnly } of tweaks) {
    const sign = isXOnly ? getParitySign(key) : 1n;
    key = multiplyPoint(curve, key, sign).add(multiplyPoint(curve, curve.generator, decodeScalar(curve, value)));
    refuseUnless(!key.is0(), 'a tweak maps the public key to the identity');
    shareSign *= sign;
  }
  return { outputKey: encodeXOnly(key), shareSign: shareSign * getParitySign(key) };
}

function computeBip445Values(session: SigningSession, key: Point, signers: DecodedSigner[]): SessionValues {
  const { curve, message } = session;
  const hashScalar = (tag: string, ...fields: Uint8Array[]) =>
    reduceDigest(curve, schnorr.utils.taggedHash(tag, ...fields));
  const { outputKey, shareSign } = applyTweaks(session, key);
  const factor = hashScalar(
    'BIP0445/noncecoef',
    numberToBytesBE(signers.length, 4),
    ...signers.map(({ index }) => numberToBytesBE(index - 1, 4)),
    curve.encodePublic(sumPoints(curve, signers.map(({ hiding }) => hiding))),
    curve.encodePublic(sumPoints(curve, signers.map(({ binding }) => binding))),
    outputKey,
    Uint8Array.of(shareSign === 1n ? 0 : 1),
    message,
  );
  const noncePoints = signers.map(({ hiding, binding }) => hiding.add(multiplyPoint(curve, binding, factor)));
  const sum = sumPoints(curve, noncePoints);
  const groupNonce = sum.is0() ? curve.generator : sum;
  const isNonceNegated = getParitySign(groupNonce) < 0n;
  return {
    noncePoints: isNonceNegated ? noncePoints.map((point) => curve.identity.subtract(point)) : noncePoints,
    challenge: shareSign * hashScalar('BIP0340/challenge', encodeXOnly(groupNonce), outputKey, message),
  };
}

function computeLagrangeWeight({ order }: Curve, signers: DecodedSigner[], ownIndex: number): bigint {
  return signers
    .filter(({ index }) => index !== ownIndex)
    .reduce((weight, { index }) => mod(weight * BigInt(index) * invert(BigInt(index - ownIndex), order), order), 1n);
}

/**
 * Reports whether `partial` is the partial signature of the signer with share `index`.
 * Throws a RefusalError, which convicts nobody, if `session` is malformed or `index` is not a signer.
 */
export function verifyPartialSignature(session: SigningSession, index: number, partial: Uint8Array): boolean {
  const { curve, commitments } = session;
  const [key] = commitments;
  refuseUnless(key !== undefined && !key.is0(), 'the public key is missing or is the identity');
  const signers = decodeSigners(session);
  const position = signers.findIndex((signer) => signer.index === index);
  refuseUnless(position >= 0, `index ${index} is not among the signers`);
  const computeValues = curve.id === ed25519Curve.id ? computeRfc9591Values : computeBip445Values;
  const { noncePoints, challenge } = computeValues(session, key, signers);
  const shareFactor = challenge * computeLagrangeWeight(curve, signers, index);
  const publicShare = evaluateCommitments(curve, commitments, index);
  const expected = getElement(noncePoints, position).add(multiplyPoint(curve, publicShare, shareFactor));
  const response = catchRefusal(() => decodeScalar(curve, partial));
  return response !== undefined && multiplyPoint(curve, curve.generator, response).equals(expected);
}

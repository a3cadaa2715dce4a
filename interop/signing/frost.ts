// Converts Keyforge's JSON output to the key packages of @noble/curves FROST.
import type { FROST, FrostPublic, FrostSecret } from '@noble/curves/abstract/frost.js';
import { ed25519, ed25519_FROST } from '@noble/curves/ed25519.js';
import { schnorr, schnorr_FROST, secp256k1 } from '@noble/curves/secp256k1.js';
import { bytesToNumberBE, hexToBytes } from '@noble/curves/utils.js';

export type Curve = 'ed25519' | 'secp256k1';

/** The output of `keyforge key get --json`. */
export interface VaultKey {
  vault_id: string;
  curve: Curve;
  public_key: string;
  threshold: number;
  committee: string[];
  commitments: string[];
}

/** The output of `keyforge share export --json`. */
export interface ExportedShare {
  index: number;
  share: string;
}

interface CurvePoint<P> {
  add(other: P): P;
  multiplyUnsafe(scalar: bigint): P;
  toBytes(): Uint8Array;
}

/** Returns the ciphersuite whose signatures are Ed25519 or BIP 340 signatures. */
export function getCiphersuite(curve: Curve): FROST {
  return curve === 'ed25519' ? ed25519_FROST : schnorr_FROST;
}

/** Evaluates the commitment polynomial at index with Horner's rule. */
function evaluateCommitments<P extends CurvePoint<P>>(commitments: P[], index: number): Uint8Array<ArrayBuffer> {
  const point = commitments.reduceRight((sum, term) => sum.multiplyUnsafe(BigInt(index)).add(term));
  return Uint8Array.from(point.toBytes());
}

function buildPackageFromCommitments<P extends CurvePoint<P>>(key: VaultKey, commitments: P[]): FrostPublic {
  const { Identifier } = getCiphersuite(key.curve);
  const indices = key.committee.map((_, position) => position + 1);
  return {
    signers: { min: key.threshold, max: indices.length },
    commitments: commitments.map((point) => Uint8Array.from(point.toBytes())),
    verifyingShares: Object.fromEntries(
      indices.map((index) => [Identifier.fromNumber(index), evaluateCommitments(commitments, index)]),
    ),
  };
}

/**
 * Returns the BIP 341 transformation for an output without a script path: negate the polynomial
 * if the public key has an odd y coordinate, then add tweak to its constant term.
 */
function computeTaprootTweak(key: VaultKey): { negate: boolean; tweak: bigint } {
  const publicKey = hexToBytes(key.public_key);
  return {
    negate: publicKey[0] === 0x03,
    tweak: bytesToNumberBE(schnorr.utils.taggedHash('TapTweak', publicKey.subarray(1))),
  };
}

/** Builds the public package. For secp256k1 it is that of the Taproot output key. */
export function buildPublicPackage(key: VaultKey): FrostPublic {
  if (key.curve === 'ed25519') {
    return buildPackageFromCommitments(key, key.commitments.map((hex) => ed25519.Point.fromHex(hex)));
  }
  const { negate, tweak } = computeTaprootTweak(key);
  const commitments = key.commitments
    .map((hex) => secp256k1.Point.fromHex(hex))
    .map((point) => (negate ? point.negate() : point))
    .map((point, degree) => (degree === 0 ? point.add(secp256k1.Point.BASE.multiply(tweak)) : point));
  return buildPackageFromCommitments(key, commitments);
}

/** Builds the secret package that matches buildPublicPackage(key), and checks it against that. */
export function buildSecretPackage(key: VaultKey, exported: ExportedShare): FrostSecret {
  const ciphersuite = getCiphersuite(key.curve);
  const field = ciphersuite.utils.Fn;
  let share = field.fromBytes(hexToBytes(exported.share));
  if (key.curve === 'secp256k1') {
    const { negate, tweak } = computeTaprootTweak(key);
    share = field.add(negate ? field.neg(share) : share, tweak);
  }
  const secret: FrostSecret = {
    identifier: ciphersuite.Identifier.fromNumber(exported.index),
    signingShare: Uint8Array.from(field.toBytes(share)),
  };
  ciphersuite.validateSecret(secret, buildPublicPackage(key));
  return secret;
}

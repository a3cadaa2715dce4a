// docs/protocol.md, section "Descriptor and context".
import { bytesToHex } from '@noble/curves/utils.js';
import { type Curve, type Point, decodePoints, ed25519Curve, secp256k1Curve } from './curves.ts';
import { ByteReader, hashFields, limits } from './encoding.ts';
import { refuseUnless } from './refusal.ts';

export interface Member {
  signingKey: Uint8Array;
  exchangeKey: Uint8Array;
  encryptionKey: Uint8Array;
}

/** The parts of a valid descriptor that verdicts depend on. */
export interface Descriptor {
  context: Uint8Array;
  clusterId: Uint8Array;
  sessionId: Uint8Array;
  curve: Curve;
  /** The curve of the members' encryption keys. */
  keyCurve: Curve;
  hasSignedPads: boolean;
  threshold: number;
  members: Member[];
  dealers: Member[];
  /** Present only in a reshare. */
  previousCommitments?: Point[];
  /** Present only if the key pins a credential chain. */
  pin?: Uint8Array;
}

const ecdsaPinKind = 2;

function readMembers(reader: ByteReader): Member[] {
  const members = Array.from({ length: reader.readUint(limits.memberCount) }, () => {
    reader.readUint(limits.uint32); // operator ID
    const signingKey = reader.readFixed(32);
    reader.readUint(limits.uint32); // epoch
    return { signingKey, exchangeKey: reader.readBytes(limits.point), encryptionKey: reader.readBytes(limits.point) };
  });
  const distinctKeys = new Set(members.map(({ signingKey }) => bytesToHex(signingKey)));
  refuseUnless(distinctKeys.size === members.length, 'descriptor repeats a signing key in a list of members');
  return members;
}

/** Decodes a descriptor, and refuses it unless it is valid. */
export function decodeDescriptor(encoded: Uint8Array): Descriptor {
  const reader = new ByteReader(encoded, 'descriptor');
  const clusterId = reader.readFixed(16);
  const version = reader.readUint(limits.uint8);
  const sessionId = reader.readFixed(16);
  reader.readUint64(); // open index
  reader.readFixed(32); // vault hash
  const generation = reader.readUint(limits.uint32);
  const curveId = reader.readUint(limits.uint8);
  const threshold = reader.readUint(limits.uint8);
  const members = readMembers(reader);
  const isReshare = reader.readUint(1) === 1;

  const curve = [ed25519Curve, secp256k1Curve].find(({ id }) => id === curveId);
  const memberCount = members.length;
  refuseUnless(version >= 1 && version <= 7, `descriptor has version ${version}, expected 1 to 7`);
  refuseUnless(curve !== undefined, `descriptor has curve ${curveId}, expected 1 or 2`);
  refuseUnless(
    threshold >= 2 && threshold <= memberCount && threshold > 2 * (memberCount - threshold),
    `descriptor has the invalid threshold ${threshold} for ${memberCount} members`,
  );
  refuseUnless(isReshare === generation > 0, `descriptor has generation ${generation}, but previous is ${isReshare ? 'present' : 'absent'}`);

  const keyCurve = version >= 3 ? ed25519Curve : curve;
  const descriptor: Descriptor = {
    context: hashFields('context', encoded), clusterId, sessionId, curve, keyCurve, hasSignedPads: version >= 6, threshold, members, dealers: members,
  };
  if (isReshare) {
    reader.readFixed(32); // record digest
    const commitments = reader.readBytes(limits.previousCommitments);
    const expectedSize = threshold * curve.pointSize;
    refuseUnless(commitments.length === expectedSize, `previous commitments have ${commitments.length} bytes, expected ${expectedSize}`);
    descriptor.previousCommitments = decodePoints(curve, commitments);
    descriptor.dealers = readMembers(reader);
    refuseUnless(descriptor.dealers.length === memberCount, `previous has ${descriptor.dealers.length} members, expected ${memberCount}`);
  }
  const pinKind = version >= 4 ? reader.readUint(version >= 6 ? ecdsaPinKind : 1) : 0;
  refuseUnless(pinKind !== ecdsaPinKind || curve === secp256k1Curve, 'descriptor has an ECDSA key that is not on secp256k1');
  if (pinKind > 0) {
    descriptor.pin = reader.readFixed(32);
    refuseUnless(descriptor.pin.some((byte) => byte !== 0), 'descriptor has a pin of zeros');
  }
  if (version >= 5 && reader.readUint(1) === 1) {
    refuseUnless(reader.readFixed(16).some((byte) => byte !== 0), 'descriptor has a branch of zeros');
  }
  if (version >= 5 && !isReshare) {
    reader.readFixed(32); // VRF key
  }
  reader.requireEnd();
  return descriptor;
}

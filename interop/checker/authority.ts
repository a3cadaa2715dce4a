// The administrators of docs/formats.md, section "Authority changes".
import { equalBytes } from '@noble/curves/utils.js';
import { concatBytes } from '@noble/hashes/utils.js';
import { ByteReader, hashFields, limits } from './encoding.ts';
import { type Approval, type Genesis, requireAscending } from './files.ts';
import { requireSignature } from './messages.ts';
import { refuseUnless } from './refusal.ts';

const changeAuthorityKind = 18;

export interface Administrators {
  administratorKeys: Uint8Array[];
  quorum: number;
}

export function requireQuorum({ administratorKeys, quorum }: Administrators, digest: Uint8Array, approvals: Approval[], subject: string): void {
  refuseUnless(approvals.length >= quorum, `${subject} has ${approvals.length} approvals, below the quorum of ${quorum}`);
  requireAscending(approvals.map(({ signer }) => signer), `the signers of ${subject}`);
  for (const { signer, signature } of approvals) {
    const key = administratorKeys[signer];
    refuseUnless(key !== undefined, `no administrator has index ${signer}`);
    requireSignature(key, digest, signature, `approval by administrator ${signer}`);
  }
}

function decodeSignedChange(bytes: Uint8Array, subject: string) {
  const reader = new ByteReader(bytes, subject);
  const readList = <T>(maximumCount: number, readElement: () => T) => Array.from({ length: reader.readUint(maximumCount) }, readElement);
  const readPartyKey = () => {
    reader.readBytes(64); // The name.
    return reader.readFixed(32);
  };
  reader.readFixed(16); // The nonce.
  reader.readUint64(); // The expiry, which does not apply.
  refuseUnless(reader.readUint(limits.uint8) === changeAuthorityKind, `${subject} is another kind of action`);
  const changeStart = reader.getOffset();
  const number = reader.readUint(limits.uint32);
  const previousDigest = reader.readFixed(32);
  readList(10_000, readPartyKey); // Nodes' keys, and below the VRF key, sign no evidence.
  const administrators = { administratorKeys: readList(32, readPartyKey), quorum: reader.readUint(limits.uint8) };
  reader.readFixed(32);
  readList(5, () => reader.readFixed(80));
  const changeEnd = reader.getOffset();
  const approvals = readList(32, () => ({ signer: reader.readUint(limits.uint8), signature: reader.readFixed(64) }));
  reader.requireEnd();
  const unsigned = concatBytes(bytes.subarray(0, changeEnd), Uint8Array.of(0));
  return { number, previousDigest, administrators, approvals, unsigned, digest: hashFields('authority', bytes.subarray(changeStart, changeEnd)) };
}

/** Verifies the genesis's approvals and `signedChanges`, and returns every set of administrators so far. */
export function listAdministratorSets(genesis: Genesis, signedChanges: Uint8Array[]): Administrators[] {
  let current: Administrators = genesis;
  let digest = genesis.digest;
  if (genesis.needsApprovals || genesis.approvals.length > 0) requireQuorum(current, digest, genesis.approvals, 'the genesis');
  const sets = [current];
  for (const [index, bytes] of signedChanges.entries()) {
    const subject = `authority change ${index + 1}`;
    const change = decodeSignedChange(bytes, subject);
    refuseUnless(change.number === index + 1 && equalBytes(change.previousDigest, digest), `${subject} does not follow its predecessor`);
    requireQuorum(current, hashFields('action', genesis.clusterId, change.unsigned), change.approvals, subject);
    digest = change.digest;
    const { administratorKeys, quorum } = change.administrators;
    if (administratorKeys.length > 0 || quorum > 0) {
      refuseUnless(quorum >= 1 && quorum <= administratorKeys.length, `${subject} has an invalid quorum of ${quorum}`);
      current = change.administrators;
      sets.push(current);
    }
  }
  return sets;
}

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
    refuseUnless(key !== undefined, `no signer of ${subject} has index ${signer}`);
    requireSignature(key, digest, signature, `approval by administrator ${signer}`);
  }
}

function decodeSignedChange(bytes: Uint8Array, subject: string) {
  const reader = new ByteReader(bytes, subject);
  const readList = <T>(maximumCount: number, readElement: () => T) => Array.from({ length: reader.readUint(maximumCount) }, readElement);
  const readParty = () => ({ name: Buffer.from(reader.readBytes(64)).toString(), key: reader.readFixed(32) });
  reader.readFixed(16); // The nonce.
  reader.readUint64(); // The expiry, which does not apply.
  refuseUnless(reader.readUint(limits.uint8) === changeAuthorityKind, `${subject} is another kind of action`);
  const changeStart = reader.getOffset();
  const number = reader.readUint(limits.uint32);
  const previousDigest = reader.readFixed(32);
  const nodes = readList(10_000, readParty);
  const administrators = { administratorKeys: readList(32, readParty).map(({ key }) => key), quorum: reader.readUint(limits.uint8) };
  reader.readFixed(32); // The VRF key.
  readList(5, () => reader.readFixed(80));
  const changeEnd = reader.getOffset();
  const approvals = readList(32, () => ({ signer: reader.readUint(limits.uint8), signature: reader.readFixed(64) }));
  reader.requireEnd();
  const unsigned = concatBytes(bytes.subarray(0, changeEnd), Uint8Array.of(0));
  return { number, previousDigest, nodes, administrators, approvals, unsigned, digest: hashFields('authority', bytes.subarray(changeStart, changeEnd)) };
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

/** Verifies `signedChanges`, and returns the replicas' keys after the last one. */
export function listReplicaKeys(genesis: Genesis, signedChanges: Uint8Array[]): Uint8Array[] {
  listAdministratorSets(genesis, signedChanges);
  const replacements = signedChanges.flatMap((bytes) => decodeSignedChange(bytes, 'an authority change').nodes);
  return genesis.referees.map(({ name, key }) => replacements.filter((node) => node.name === name).at(-1)?.key ?? key);
}

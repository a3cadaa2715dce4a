// docs/formats.md, section "Key file", and docs/signing-protocol.md, section "Encodings":
// who may spend from a key.
import { p256 } from '@noble/curves/nist.js';
import { bytesToHex, equalBytes } from '@noble/curves/utils.js';
import { listReplicaKeys, requireQuorum } from './authority.ts';
import { decodeDescriptor } from './descriptor.ts';
import { ByteReader, hashFields, limits } from './encoding.ts';
import { type Genesis, parseApprovals, parseAuthority } from './files.ts';
import { JsonValue } from './json.ts';
import { requireInclusion } from './merkle.ts';
import { requireSignature } from './messages.ts';
import { refuseUnless } from './refusal.ts';

export const maximumKeyFileSize = 128 << 20;
const keyFormat = 'keyforge-key/1';
const certificationQuorum = 3;
const recordKinds = { open: [8, 48, 54], issue: [9, 18] };
const unpinnedOpenKind = 8;
const ecdsaOpenKind = 54;
const pinDomains = { schnorr: 'credential-pin', ecdsa: 'credential-pin-ecdsa' };
type Scheme = keyof typeof pinDomains;
const curveIds = new Map([['ed25519', 1], ['secp256k1', 2]]);
const linkWithPolicy = 2;
const maximumApproverCount = 16;
const sizes = { name: 64, key: 65, signature: 72 };

interface Checkpoint {
  size: number;
  root: Uint8Array;
}

function verifyCheckpoint(genesis: Genesis, value: JsonValue, signedChanges: Uint8Array[]): Checkpoint {
  const fields = value.readObject(['size', 'root', 'approvals']);
  const checkpoint = { size: fields.size.readInteger(1, Number.MAX_SAFE_INTEGER), root: fields.root.readFixedHex(32) };
  const replicas = { administratorKeys: listReplicaKeys(genesis, signedChanges), quorum: certificationQuorum };
  const digest = hashFields('checkpoint', genesis.clusterId, checkpoint.size, checkpoint.root);
  requireQuorum(replicas, digest, parseApprovals(fields.approvals), 'the checkpoint');
  return checkpoint;
}

/** Returns a reader at the body of a record that `checkpoint` contains. */
function readRecord(checkpoint: Checkpoint, value: JsonValue, subject: keyof typeof recordKinds) {
  const fields = value.readObject(['index', 'entry', 'proof']);
  const entry = fields.entry.readHex(maximumKeyFileSize);
  requireInclusion(checkpoint, fields.index.readInteger(0, checkpoint.size - 1), entry, fields.proof.readHex(64 * 32));
  const reader = new ByteReader(entry, `the ${subject} record`);
  refuseUnless(reader.readUint(limits.uint8) === 1, `the ${subject} record has an unknown format version`);
  reader.readUint64(); // The time.
  const kind = reader.readUint(limits.uint8);
  refuseUnless(recordKinds[subject].includes(kind), `the ${subject} record has kind ${kind}`);
  return { reader, kind };
}

function readGeneration(value: JsonValue) {
  return value.readObject(['descriptor', 'credentials', 'open', 'issue'], ['pruned_count']);
}

interface Key {
  vaultHash: Uint8Array;
  publicKey: Uint8Array;
  curveId: number;
  scheme: Scheme;
}

/** Returns the pin of the session that issued generation `number` of the key, if it has one. */
function readPin(checkpoint: Checkpoint, value: JsonValue, number: number, { vaultHash, publicKey, curveId, scheme }: Key) {
  const fields = readGeneration(value);
  const { reader: open, kind } = readRecord(checkpoint, fields.open, 'open');
  const isExpected = equalBytes(open.readFixed(32), vaultHash) && open.readUint(limits.uint32) === number;
  refuseUnless(isExpected, `the open record of generation ${number} is for another vault or generation`);
  const sessionId = hashFields('session-id', vaultHash, number, open.readUint(limits.uint32)).subarray(0, 16);
  refuseUnless(open.readUint(limits.uint8) === curveId, `the open record of generation ${number} is for another curve`);
  open.readFixed(80); // The draw proof.
  refuseUnless((kind === ecdsaOpenKind) === (scheme === 'ecdsa'), `the open record of generation ${number} is for another scheme`);
  const pin = kind === unpinnedOpenKind ? undefined : open.readFixed(32);
  open.requireEnd();
  const { reader: issue } = readRecord(checkpoint, fields.issue, 'issue');
  const issuesKey = equalBytes(issue.readFixed(16), sessionId) && equalBytes(issue.readBytes(limits.point), publicKey);
  refuseUnless(issuesKey, `the issue record of generation ${number} is for another session or public key`);
  const descriptor = decodeDescriptor(fields.descriptor.readHex(maximumKeyFileSize));
  const describesSession = equalBytes(descriptor.sessionId, sessionId) && descriptor.curve.id === curveId &&
    equalBytes(descriptor.pin ?? new Uint8Array(), pin ?? new Uint8Array());
  refuseUnless(describesSession, `the descriptor of generation ${number} has another session, curve or pin`);
  for (const credential of fields.credentials.readArray()) credential.readHex(maximumKeyFileSize);
  return pin;
}

function requireRecoverySignature(key: Uint8Array, digest: Uint8Array, signature: Uint8Array): void {
  if (key.length === 32 && signature.length === 64) return requireSignature(key, digest, signature, 'the link');
  let isValid = false;
  try {
    isValid = key.length === sizes.key && p256.verify(signature, digest, key, { prehash: false, lowS: false, format: 'der' });
  } catch {
    // The key or the signature does not decode.
  }
  refuseUnless(isValid, 'the link has an invalid signature');
}

/** Returns the encoding of a policy: the quorum, the approvers and the required approvers. */
function readPolicy(reader: ByteReader, encoded: Uint8Array): Uint8Array {
  const start = reader.getOffset();
  reader.readUint(limits.uint32);
  for (let listIndex = 0; listIndex < 2; listIndex++) {
    for (let count = reader.readUint(maximumApproverCount); count > 0; count--) reader.readBytes(sizes.key);
  }
  return encoded.subarray(start, reader.getOffset());
}

function verifyOpening(genesis: Genesis, encoded: Uint8Array, pin: Uint8Array, scheme: Scheme) {
  const reader = new ByteReader(encoded, 'pin_opening');
  const salt = reader.readFixed(32);
  const tenant = Buffer.from(reader.readBytes(sizes.name)).toString();
  let spendingKey = reader.readBytes(sizes.key);
  const recoveryKey = reader.readBytes(sizes.key);
  const rootDigest = hashFields('credential-root', genesis.clusterId, encoded.subarray(salt.length, reader.getOffset()));
  refuseUnless(equalBytes(hashFields(pinDomains[scheme], salt, rootDigest), pin), "the key's pin is not that of the credential chain");
  let linkSequence = 0n;
  const linkKind = reader.readUint(linkWithPolicy);
  if (linkKind > 0) {
    linkSequence = reader.readUint64();
    spendingKey = reader.readBytes(sizes.key);
    refuseUnless(linkSequence > 0n, 'the sequence of a later link is 0');
    const signature = reader.readBytes(sizes.signature);
    const digest = linkKind === linkWithPolicy
      ? hashFields('approver-link', rootDigest, linkSequence, spendingKey, readPolicy(reader, encoded))
      : hashFields('credential-link', rootDigest, linkSequence, spendingKey);
    requireRecoverySignature(recoveryKey, digest, signature);
  }
  reader.requireEnd();
  return { tenant, recoveryKey: bytesToHex(recoveryKey), spendingKey: bytesToHex(spendingKey), linkSequence };
}

/** Verifies that the certified ledger pins a key file's key to its credential chain. It checks no key record. */
export function verifyPins(genesis: Genesis, bytes: Uint8Array) {
  refuseUnless(bytes.length <= maximumKeyFileSize, `the key file exceeds the limit of ${maximumKeyFileSize} bytes`);
  const fields = JsonValue.parseDocument(bytes, 'key').readObject(
    ['format', 'vault_id', 'vault_salt', 'curve', 'public_key', 'checkpoint', 'generations'], ['tenant', 'scheme', 'authority', 'pin_opening']);
  refuseUnless(fields.format.readString() === keyFormat, `key.format is not "${keyFormat}"`);
  const signedChanges = parseAuthority(fields.authority, maximumKeyFileSize);
  const checkpoint = verifyCheckpoint(genesis, fields.checkpoint, signedChanges);
  const [salt, vaultId, tenant] = [fields.vault_salt.readFixedHex(32), fields.vault_id.readString(), fields.tenant?.readString()];
  const vaultHash = tenant === undefined ? hashFields('vault', salt, vaultId) : hashFields('tenant-vault', salt, tenant, vaultId);
  const publicKey = fields.public_key.readHex(limits.point);
  const scheme = fields.scheme?.readString() ?? 'schnorr';
  refuseUnless(scheme === 'schnorr' || scheme === 'ecdsa', 'key.scheme is neither "schnorr" nor "ecdsa"');
  const curveId = curveIds.get(fields.curve.readString());
  refuseUnless(curveId !== undefined, 'key.curve is neither "ed25519" nor "secp256k1"');
  let pin: Uint8Array | undefined;
  let number = -1;
  for (const generation of fields.generations.readArray()) {
    const prunedCount = readGeneration(generation).pruned_count?.readInteger(0, limits.uint32) ?? 0;
    refuseUnless(number >= 0 || prunedCount === 0, 'the file omits generation 0, which is never pruned');
    number += 1 + prunedCount;
    const next = readPin(checkpoint, generation, number, { vaultHash, publicKey, curveId, scheme });
    refuseUnless(pin === undefined || (next !== undefined && equalBytes(next, pin)), `generation ${number} does not keep the pin`);
    pin = next;
  }
  refuseUnless(pin !== undefined, 'the key is not pinned');
  refuseUnless(fields.pin_opening !== undefined, 'the key is pinned, and the file lacks the field pin_opening');
  const chain = verifyOpening(genesis, fields.pin_opening.readHex(maximumKeyFileSize), pin, scheme);
  refuseUnless(tenant === undefined || tenant === chain.tenant, `the credential chain belongs to tenant ${JSON.stringify(chain.tenant)}`);
  return { ...chain, scheme, publicKey: bytesToHex(publicKey) };
}

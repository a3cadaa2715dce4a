// Parses the genesis and evidence files of docs/formats.md.
import { encodeField, encodeUint, hashFields, limits } from './encoding.ts';
import { JsonValue } from './json.ts';
import { getElement, refuseUnless } from './refusal.ts';

export const maximumEvidenceSize = 1 << 20;
const evidenceFormat = 'keyforge-evidence/1';
const signatureSize = 64;

/** The parts of the genesis that the checker depends on. */
export type Genesis = ReturnType<typeof parseGenesis>;
export type DealingEvidence = ReturnType<typeof parseDealingEvidence>;
export type Admission = ReturnType<typeof parseAdmission>;
export type Approval = ReturnType<typeof parseApprovals>[number];
export type Header = ReturnType<typeof parseHeader>;
export type Complaint = ReturnType<typeof parseComplaint>;
export type Receipt = ReturnType<typeof parseReceipt>;
export type Justification = ReturnType<typeof parseJustification>;

function parseParties(value: JsonValue) {
  return value.readNullableArray().map((party) => {
    const { name, key } = party.readObject(['name', 'key']);
    return { name: name.readString(), key: key.readFixedHex(32) };
  });
}

function encodeList<T>(elements: T[], encodeElement: (element: T) => Uint8Array[]): Uint8Array {
  return Buffer.concat([encodeUint(elements.length), ...elements.flatMap(encodeElement)]);
}

const encodeParties = (value: JsonValue) => encodeList(parseParties(value), ({ name, key }) => [encodeField(name), key]);

function encodeAdmission({ name, failureDomain, signingKey, signature, approvals }: Admission): Uint8Array[] {
  const encodedApprovals = encodeList(approvals, (approval) => [encodeUint(approval.signer), approval.signature]);
  return [encodeField(name), encodeField(failureDomain), signingKey, signature, encodedApprovals];
}

export function parseGenesis(bytes: Uint8Array) {
  const fields = JsonValue.parseDocument(bytes, 'genesis').readObject(
    ['format_version', 'cluster_id', 'administrators', 'administrator_quorum', 'protocol_version', 'committee_size', 'threshold',
      'accept_failure_domain_risk', 'referees', 'coordinators', 'tenants', 'vrf_key', 'operators'],
    ['approvals'],
  );
  const clusterId = fields.cluster_id.readFixedHex(16);
  const administratorKeys = parseParties(fields.administrators).map(({ key }) => key);
  const quorum = fields.administrator_quorum.readInteger(1, administratorKeys.length);
  const encoding = Buffer.concat([
    encodeUint(fields.format_version.readInteger(1, 1)),
    clusterId,
    ...[fields.protocol_version, fields.committee_size, fields.threshold].map((field) => encodeUint(field.readInteger(0, limits.uint8))),
    encodeUint(Number(fields.accept_failure_domain_risk.readBoolean())),
    encodeParties(fields.referees),
    fields.vrf_key.readFixedHex(32),
    encodeParties(fields.coordinators),
    encodeParties(fields.administrators),
    encodeUint(quorum),
    encodeParties(fields.tenants),
    encodeList(fields.operators.readArray().map(parseAdmission), encodeAdmission),
  ]);
  const approvals = fields.approvals ? parseApprovals(fields.approvals) : [];
  const needsApprovals = fields.protocol_version.readInteger(0, limits.uint8) >= 3;
  return { clusterId, referees: parseParties(fields.referees), administratorKeys, quorum, approvals, needsApprovals, digest: hashFields('genesis', encoding) };
}

export function requireAscending(values: number[], fieldName: string): void {
  const isAscending = values.every((value, i) => i === 0 || getElement(values, i - 1) < value);
  refuseUnless(isAscending, `${fieldName} are not strictly ascending`);
}

export function parseApprovals(value: JsonValue) {
  return value.readArray().map((approval) => {
    const { signer, signature } = approval.readObject(['signer', 'signature']);
    return { signer: signer.readInteger(0, limits.uint8), signature: signature.readFixedHex(signatureSize) };
  });
}

/** Returns the signed changes in the optional field `authority`, which a file without changes omits. */
export function parseAuthority(value: JsonValue | undefined, maximumSize: number): Uint8Array[] {
  const changes = value?.readArray().map((change) => change.readHex(maximumSize));
  refuseUnless(changes?.length !== 0, 'the field authority is empty, expected a change or no field');
  return changes ?? [];
}

function parseAdmission(value: JsonValue) {
  const fields = value.readObject(['name', 'failure_domain', 'signing_key', 'signature', 'approvals']);
  return {
    name: fields.name.readString(),
    failureDomain: fields.failure_domain.readString(),
    signingKey: fields.signing_key.readFixedHex(32),
    signature: fields.signature.readFixedHex(signatureSize),
    approvals: parseApprovals(fields.approvals),
  };
}

function parseHeader(value: JsonValue) {
  const fields = value.readObject(['dealer', 'constant', 'body_digest', 'signature']);
  return {
    dealer: fields.dealer.readInteger(0, limits.uint8),
    constant: fields.constant.readHex(limits.point),
    bodyDigest: fields.body_digest.readFixedHex(32),
    signature: fields.signature.readFixedHex(signatureSize),
  };
}

function parseComplaint(value: JsonValue) {
  const fields = value.readObject(['accuser', 'shared_secret', 'proof', 'signature']);
  return {
    accuser: fields.accuser.readInteger(0, limits.uint8),
    sharedSecret: fields.shared_secret.readHex(limits.point),
    proof: fields.proof.readHex(limits.proof),
    signature: fields.signature.readFixedHex(signatureSize),
  };
}

function parseReceipt(value: JsonValue) {
  const fields = value.readObject(['dealer', 'recipients', 'pad_tags', 'signature']);
  const recipients = fields.recipients.readArray().map((recipient) => recipient.readInteger(1, limits.memberCount));
  requireAscending(recipients, 'receipt.recipients');
  return {
    dealer: fields.dealer.readInteger(0, limits.uint8),
    recipients,
    padTags: fields.pad_tags.readHex(limits.padTags),
    signature: fields.signature.readFixedHex(signatureSize),
  };
}

function parseJustification(value: JsonValue) {
  const fields = value.readObject(['receipt', 'encryption', 'signature']);
  return {
    receipt: parseReceipt(fields.receipt),
    encryption: fields.encryption.readHex(limits.encryption),
    signature: fields.signature.readFixedHex(signatureSize),
  };
}

const commonFields = ['format', 'offense', 'operator', 'session_id', 'admission'] as const;
const dealingFields = ['descriptor', 'header', 'body'] as const;
const optionalDealingFields = ['conflicting_header', 'complaint', 'receipt', 'justification', 'pad_complaint'] as const;

function parseDealingEvidence(document: JsonValue) {
  const fields = document.readObject([...commonFields, ...dealingFields], ['authority', ...optionalDealingFields]);
  return {
    descriptor: fields.descriptor.readHex(maximumEvidenceSize),
    header: parseHeader(fields.header),
    body: fields.body.readHex(limits.body),
    conflictingHeader: fields.conflicting_header && parseHeader(fields.conflicting_header),
    complaint: fields.complaint && parseComplaint(fields.complaint),
    receipt: fields.receipt && parseReceipt(fields.receipt),
    justification: fields.justification && parseJustification(fields.justification),
    padComplaint: fields.pad_complaint?.readHex(maximumEvidenceSize),
  };
}

/** The fields that hold the encoded evidence against a signer. */
const signerFields = ['signing_evidence', 'ecdsa_evidence'] as const;

function parseSignerEvidence(document: JsonValue, field: (typeof signerFields)[number]) {
  return { field, encoded: document.readObject([...commonFields, field], ['authority'])[field].readHex(maximumEvidenceSize) };
}

export function parseEvidenceFile(bytes: Uint8Array) {
  refuseUnless(bytes.length <= maximumEvidenceSize, `evidence exceeds the limit of ${maximumEvidenceSize} bytes`);
  const document = JsonValue.parseDocument(bytes, 'evidence');
  const fields = document.readObject(
    [...commonFields], ['authority', ...signerFields, ...dealingFields, ...optionalDealingFields]);
  const format = fields.format.readString();
  refuseUnless(format === evidenceFormat, `evidence.format is ${JSON.stringify(format)}, expected "${evidenceFormat}"`);
  const signerField = signerFields.find((field) => fields[field]);
  return {
    offense: fields.offense.readString(),
    operator: fields.operator.readString(),
    sessionId: fields.session_id.readFixedHex(16),
    admission: parseAdmission(fields.admission),
    authority: parseAuthority(fields.authority, maximumEvidenceSize),
    proof: signerField ? parseSignerEvidence(document, signerField) : parseDealingEvidence(document),
  };
}

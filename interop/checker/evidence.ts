// The acceptance conditions of docs/formats.md, section "Evidence file".
import { bytesToHex, equalBytes } from '@noble/curves/utils.js';
import { listAdministratorSets, requireQuorum } from './authority.ts';
import { isValidSigningKey } from './curves.ts';
import { decodeDescriptor } from './descriptor.ts';
import { judgeEcdsaEvidence } from './ecdsa/evidence.ts';
import { hashFields } from './encoding.ts';
import { type Admission, type DealingEvidence, type Genesis, parseEvidenceFile } from './files.ts';
import { requireSignature } from './messages.ts';
import { judgeSigningEvidence } from './partial-signature.ts';
import { refuseUnless } from './refusal.ts';
import { type Offense, judgeEvidence } from './verdicts.ts';

const namePattern = /^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$/;
const signerJudges = { signing_evidence: judgeSigningEvidence, ecdsa_evidence: judgeEcdsaEvidence };

export interface Conviction {
  operator: string;
  offense: Offense;
  sessionId: string;
}

function verifyAdmission(genesis: Genesis, signedChanges: Uint8Array[], { name, failureDomain, signingKey, signature, approvals }: Admission): void {
  refuseUnless(namePattern.test(name), `admission.name ${JSON.stringify(name)} is not a valid name`);
  refuseUnless(namePattern.test(failureDomain), `admission.failure_domain ${JSON.stringify(failureDomain)} is not a valid name`);
  refuseUnless(isValidSigningKey(signingKey), 'admission.signing_key is not a canonical point of prime order');
  const joinDigest = hashFields('join-request', name, failureDomain, signingKey);
  requireSignature(signingKey, joinDigest, signature, 'join request');
  const admissionDigest = hashFields('admission', genesis.clusterId, joinDigest);
  // An admission outlasts the administrators who signed it.
  let refusal: unknown;
  for (const administrators of listAdministratorSets(genesis, signedChanges)) {
    try {
      return requireQuorum(administrators, admissionDigest, approvals, 'the admission');
    } catch (error) {
      refusal = error;
    }
  }
  throw refusal;
}

function judgeDealingEvidence(evidence: DealingEvidence) {
  const descriptor = decodeDescriptor(evidence.descriptor);
  const { offense, culprit } = judgeEvidence(descriptor, evidence);
  return { clusterId: descriptor.clusterId, sessionId: descriptor.sessionId, signingKey: culprit.signingKey, offense };
}

/** Returns what the evidence file `bytes` proves, or throws a RefusalError. */
export function verifyEvidence(genesis: Genesis, bytes: Uint8Array): Conviction {
  const evidence = parseEvidenceFile(bytes);
  const { admission, proof } = evidence;
  const judged = 'encoded' in proof ? signerJudges[proof.field](proof.encoded) : judgeDealingEvidence(proof);
  const sessionId = bytesToHex(judged.sessionId);
  refuseUnless(equalBytes(judged.clusterId, genesis.clusterId), `the evidence's cluster ID ${bytesToHex(judged.clusterId)} differs from the genesis`);
  refuseUnless(equalBytes(judged.sessionId, evidence.sessionId), `session_id differs from the evidence's ${sessionId}`);
  verifyAdmission(genesis, evidence.authority, admission);
  refuseUnless(evidence.operator === admission.name, `operator differs from admission.name ${admission.name}`);
  const { offense, signingKey } = judged;
  refuseUnless(equalBytes(signingKey, admission.signingKey), `the evidence convicts the key ${bytesToHex(signingKey)}, not ${admission.name}`);
  refuseUnless(offense === evidence.offense, `the evidence proves ${offense}, not ${JSON.stringify(evidence.offense)}`);
  return { operator: admission.name, offense, sessionId };
}

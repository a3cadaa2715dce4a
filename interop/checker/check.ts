// Usage: npx tsx checker/check.ts EVIDENCE_FILE GENESIS_FILE
// Exits with 0 for accepted evidence, 1 for refused evidence, and 2 for a usage error or an unreadable file.
import { runChecker } from './command.ts';
import { verifyEvidence } from './evidence.ts';
import { maximumEvidenceSize } from './files.ts';
import type { Offense } from './verdicts.ts';

const offenseDescriptions: Record<Offense, string> = {
  equivocation: 'signed two different dealings',
  'malformed-dealing': 'signed a malformed dealing',
  'invalid-share': 'dealt an invalid share',
  'false-complaint': 'signed a false complaint',
  'invalid-pad': 'signed an invalid commitment to a pad',
  'invalid-justification': 'signed an invalid justification',
  'invalid-partial-signature': 'signed an invalid partial signature',
  'invalid-extension': 'signed an invalid ECDSA OT extension',
  'invalid-product': 'signed an invalid ECDSA product',
  'invalid-ecdsa-partial-signature': 'signed an invalid ECDSA partial signature',
};

await runChecker('check.ts EVIDENCE_FILE', maximumEvidenceSize, (genesis, evidence) => {
  const { operator, offense, sessionId } = verifyEvidence(genesis, evidence);
  return `${offense}: ${operator} ${offenseDescriptions[offense]} in session ${sessionId}`;
});

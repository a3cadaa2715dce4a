// Usage: npx tsx checker/check.ts EVIDENCE_FILE GENESIS_FILE
// Exits with 0 for accepted evidence, 1 for refused evidence, and 2 for a usage error or an unreadable file.
import { createReadStream } from 'node:fs';
import { buffer } from 'node:stream/consumers';
import { verifyEvidence } from './evidence.ts';
import { maximumEvidenceSize, parseGenesis } from './files.ts';
import { RefusalError } from './refusal.ts';
import type { Offense } from './verdicts.ts';

const offenseDescriptions: Record<Offense, string> = {
  equivocation: 'signed two different dealings',
  'malformed-dealing': 'signed a malformed dealing',
  'invalid-share': 'dealt an invalid share',
  'false-complaint': 'signed a false complaint',
  'invalid-justification': 'signed an invalid justification',
  'invalid-partial-signature': 'signed an invalid partial signature',
};

const [evidencePath, genesisPath, ...extraArguments] = process.argv.slice(2);
if (evidencePath === undefined || genesisPath === undefined || extraArguments.length > 0) {
  console.error('usage: npx tsx checker/check.ts EVIDENCE_FILE GENESIS_FILE');
  process.exit(2);
}

try {
  const genesis = parseGenesis(await buffer(createReadStream(genesisPath)));
  // `end` is inclusive, so an oversized file yields one byte above the limit and is refused.
  const evidence = await buffer(createReadStream(evidencePath, { end: maximumEvidenceSize }));
  const { operator, offense, sessionId } = verifyEvidence(genesis, evidence);
  console.log(`${offense}: ${operator} ${offenseDescriptions[offense]} in session ${sessionId}`);
} catch (error) {
  const isRefusal = error instanceof RefusalError;
  console.error(isRefusal ? `refused: ${error.message}` : String(error));
  process.exitCode = isRefusal ? 1 : 2;
}

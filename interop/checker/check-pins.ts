// Usage: npx tsx checker/check-pins.ts KEY_FILE GENESIS_FILE
// Exits with 0 for a pinned key, 1 for a refused or unpinned one, and 2 for a usage error or an unreadable file.
import { runChecker } from './command.ts';
import { maximumKeyFileSize, verifyPins } from './pins.ts';

await runChecker('check-pins.ts KEY_FILE', maximumKeyFileSize, (genesis, file) => {
  const { scheme, publicKey, tenant, recoveryKey, linkSequence, spendingKey } = verifyPins(genesis, file);
  return `${scheme === 'ecdsa' ? 'ECDSA ' : ''}key ${publicKey} is pinned to recovery key ${recoveryKey} of tenant ${JSON.stringify(tenant)}; ` +
    `link ${linkSequence} names spending key ${spendingKey}`;
});

# An outdated key discarded the runner's next result

## Found by

A model that read `proposeAnnouncedKey`. Another one reproduced it in a test.

## Symptom

A dealer was ejected while a disputed key waited for receipts, and the runner sent a result without it. The ledger rejected the first key, and a second runner repeated the whole dispute. The key was correct, but late.

## Cause

Once it had its receipts, the first key overwrote the session's queued proposal.

## Fix

That proposal stays queued, and follows if the ledger rejects the key.

## Test

`TestResultThatFollowsAnEjectionNeedsNoSecondDispute` in `internal/replica/referee/verdicts`, which fails without the fix.

## Cost

None.

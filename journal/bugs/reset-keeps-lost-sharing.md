# A reshare before an operator's reset kept the shares of a lost one

## Found by

A model that restored two deleted tests in a [second review](../replaced-tests.md#protocol-version-6).

## Symptom

The last resort lost two redraws of a key, and the ledger reshared it before the operators had replayed that ledger. All four operators with a share of the lost generations kept it, and reported `has_unrecorded_shares`, until their next erasure of an epoch.

## Cause

This is [an earlier bug](repeated-reshare-keeps-lost-sharing.md) again. Its fix was a review of the unrecorded shares at the end of the reconciliation. `operator reset` replaced the reconciliation, and the review went with it, as did the package that held its tests. `operator reset` makes the bug more likely, because a halted operator can wait for its owner for days.

## Fix

An operator reviews its unrecorded shares when its outcome stream first catches up after a last resort or a restart. Covering each restart needs no stored flag.

The same review found that `operator rotate` named epoch 2 while the operator registered epoch 3, if the last resort had lost the registration of epoch 2. It now names the new secret's epoch.

## Test

`TestReshareDuringTheReplayOfARestoredLedgerDropsTheLostShares`, `TestOutcomeOfTheLostBranchFromOneReplicaDropsNoLostShare` and `TestRotationRequestIsNotSatisfiedByASecretWhoseRegistrationIsLost` in `internal/replica/referee/restorer` failed before the fixes.

## Cost

At each start, one lookup per key that has a share of a lost reshare.

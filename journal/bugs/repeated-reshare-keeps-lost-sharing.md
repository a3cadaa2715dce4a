# A reshare right after a recovery kept the shares of a lost one

## Found by

A model that tested the restore.

## Symptom

A disaster interrupted `rotate-pool`. After the recovery, the resumed rotation and its erasure, all 31 operators still reported `has_unrecorded_shares`.

## Cause

An operator drops no unrecorded share while it replays a restored ledger, because reshares from before the backup prove nothing. Afterwards it took the key's current generation as the restored one, although the ledger had reshared the key meanwhile.

## Fix

A reconciliation stores the ledger index of the recovery or the choice of a branch. The review that follows it drops the unrecorded reshares of each key with a later generation. It uses the lower of two replicas' answers, because one can serve a certified outcome of the lost branch.

`operator replay --reset-checkpoint` has no such record, so after it those shares remain until the key's next reshare. A draft used the first checkpoint of that replay, but one replica could then have made operators delete irreplaceable shares, by serving an early checkpoint.

## Test

`TestReshareDuringTheReplayOfARestoredLedgerDropsTheLostShares`, with a restart, and `TestOutcomeOfTheLostBranchFromOneReplicaDropsNoLostShare` in `internal/replica/referee/inventory`. `TestReshareDuringAManualReplayDropsTheLostShares` is an expected failure.

## Cost

A replica that answers with an old outcome can postpone the deletion until the next reshare or erasure.

# At version 3, a finished recovery became pending again

## Found by

A model that tested replaced machines, in one of six recoveries at new addresses.

## Symptom

For 53 s after the recovery, the replicas reopened their links ten times a second, and no leader lasted.

## Cause

A version 3 ledger records no recovery, so a replica that had finished one accepted a peer's notice of it again, and sent it on. A test shows that. The rest is inferred from the logs: each change between pending and finished swapped the preferred address, which closed the links, and each new link carried another notice.

## Fix

A replica ignores notices of the recovery that it finished last.

## Test

`TestNoticeOfAFinishedRecoveryStopsNoReplicaAtVersion3` in `internal/replica/referee/inventory`. Without the fix, one notice stops all five replicas.

## Cost

None. A replica that restarts beside a pending peer still repeats the recovery once, by itself.

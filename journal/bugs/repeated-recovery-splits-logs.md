# Repeating step 3 split the replicas over two logs

## Found by

The simulation, once its administrators repeated a recovery that was still running. It was not shown with real processes.

## Symptom

- Two replicas had finished the recovery when it was repeated. Afterwards none led, however often it was repeated again.
- Three had finished it, and another that could not hear them finished the repetition. That one never caught up, and its almost empty log outranked theirs. Its replication layer confirmed stale reads, which only the pending recovery kept from clients.
- After a repetition on running replicas, a diverged replica never withdrew.

## Cause

Each repetition has a later restart term, which selects the first index of the new log. A running replica ignores it. A replica that alone starts the later log wins elections, but the others accept no snapshot that only one peer has applied. It still counted toward the running quorum that keeps waiting replicas from rebuilding.

The ledger records the later term, and the check for divergence ignored every peer whose log started before that term's index.

## Fix

- A peer that is alone on its log, and has applied nothing since, completes no running quorum.
- A replica that has applied nothing since its rebuild confirms no read. It drops its log and rejoins once a quorum continues an earlier one.
- The check for divergence uses the term of the replica's own log if that is lower.

Tried and undone: a running replica without entries took the later recovery. One that was cut off then started the later log alone. Not built: reusing the first term, because a surviving log could hold other entries with the same terms and indices.

Two replicas on the later log could still [win an election](unused-log-replaces-committed-entries.md), and a leader could [stay on the earlier one](repeated-recovery-reuses-leader-term.md).

## Test

`repeated_recovery_test.go` in `internal/replica/replication`. Each part of the fix has a test that fails without it.

## Cost

None in formats or speed.

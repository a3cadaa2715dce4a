# The unused log of a repeated recovery replaced committed entries

## Found by

A model that read the fix of [the split logs](repeated-recovery-splits-logs.md). It was reproduced in the package's harness, not with real processes.

## Symptom

Three replicas served on a recovery's log. Two others, cut off, finished a repetition and started a later log. When they reached a follower that had not yet applied the last command, they elected one of themselves, and that command was lost. After a restart, the cold rejoin chose their log too.

## Cause

Raft and the cold rejoin compare the terms of last entries. That is sound because an elected leader wrote each entry. The start of a log has the term that an administrator chose.

## Fix

- A replica with entries never votes for the start of a later log. So a third replica with the same recovery now rebuilds, although two survivors and two rebuilt replicas run.
- A replica that has only the start of a log grants no vote to an earlier log, because the rebuild has dropped what it acknowledged.
- A poll counts one or two such replicas as wiped if another holds entries. They are no witnesses, and complete no running quorum for a replica that has an earlier log.
- Such a replica drops its log for a running quorum also after a restart. It had refused every grant.

So the earlier log continues if three disks hold it. Otherwise the replicas wait for a restart and a new recovery, which chooses the longest ledger.

The same review found that an ordinary entry can have the ID of a start, such as entry 2 × 2^20 in term 2. The unreleased `abandonUnusedLog` then dropped the log of each replica that reached it before its peers' announcements did. A start must now also be the beginning of the local log, and half of 2^20 beyond the other index.

Tried and undone: a vote by a replica that had received the recovery itself, and saw three peers without its log. A follower can receive it before it has applied the last commit, so one more lost disk lost that commit.

A repetition that three replicas finish is a recovery in its own right, and loses what its checkpoint lacks.

## Test

`restart_log_test.go` in `internal/replica/replication`. Each of its tests fails without its part of the fix. `TestRunningSurvivorsElectOneOfTwoRebuiltReplicas` is an expected failure that shows the cost.

## Cost

None in formats or speed. If step 3 was interrupted after two replicas, and a waiting one holds Raft entries, the others no longer follow those two until it is repeated. If two run with entries and two on a later log, a repetition needs a restart of the replicas first.

# Keeping the Raft log for a catch-up

## Problem

A wiped replica copies a snapshot, and then needs the log from there on. Its peers kept at most 4 GiB of log. Repair at 360 reshares a second writes that in under 20 minutes, while hashing and copying a terabyte takes hours. The replica would find the log gone, and copy the ledger again, for as long as the load lasted.

## Options

| option | outcome |
|---|---|
| The receiver spools the log while it copies | Rejected. The peers would keep their limit, but the receiver needs a second log, or a log without a state, which the [rejoin rule](rejoin.md) treats as corruption. Moving the spool into the log is another pass during which the peers' logs advance |
| Each peer that took the snapshot keeps the log after it | Rejected. A peer that restarts during those hours forgets, and as the leader it then forces a second copy |
| Bound the extra log by the size of the state | Rejected. A lying replica could then double the others' disks, whether or not they have the space |
| **Keep what any announcing peer has not applied, within half of the free space** | Chosen. No new message and no state: a copying replica announces index 0, which stops the compaction. A peer counts for 60 s after its last announcement, so it can restart |

The same bound replaces the fixed 8 GiB while two replicas are down. `TestTwoEmptyDisksRejoinBeyondMaxDegradedLogBytes` now passes. The stall remains once the log has outgrown the free space: only one replica then holds the latest state, and no second one can confirm its digest. That needs a recovery, which verifies entries instead of rows.

## What it costs

A replica that lies about its progress, or whose catch-up never ends, makes the others' logs grow to half of their free space. `status` names it meanwhile. The log then slides as before, and never takes the space below `min_free_disk_mb`.

## Measurements

The tests in `replication/compaction_test.go` run in virtual time, with a log limit of 2% of the state, and require one copy.

With real processes on a busy machine (60 operators, 15,600 keys, `max_raft_log_mb` 1, four operators retiring at 85 reshares a second), a wiped follower copied 164 MB once, in 2.0 s, and ran 2.7 s after its start. That copy is too short to strain the retention much, and no run has had a copy of hours.

# A row error that all replicas shared stopped them

## Found by

A model that reviewed [the handling of damaged stores](corrupt-blob-does-not-stop-replica.md). No record is known to cause it: it takes a defect that writes an invalid row, or refers to an absent one.

## Symptom

If a committed record needed such a row, every replica exited, and again after each restart.

## Cause

Every error of `Apply` stopped the replica, which could not know whether its peers shared it.

## Fix

A row error in the checks of a record changes nothing. The replica suspends applying, stays in Raft, and asks its peers.

- If the entry has failed at three replicas, and no reachable one has applied it, each stores that decision and skips it. Its request fails, and `status` reports the row error. The stored decision keeps a replay from applying the entry under a corrected build.
- If a reachable peer has applied it, the replica exits after 2 s, as it did before. Older builds send no report, so they count as having applied it once they pass it.

A row error in the backfill of the audit index only pauses the backfill, because no rule depends on that index.

| option | why not |
|---|---|
| Treat the error as a rejection | A replica that alone has it would deny an issued key until it withdraws |
| The leader checks every command first | It doubles the leader's checks, and misses rows that pending commands write, and a compromised leader's commands |
| Commit the decision as a Raft entry | It follows the failed entry, so it protects no better, and a new leader is not ready before it has applied that entry |

## Test

`TestSharedRowErrorInARecordStopsNoReplica`, `TestCommandThatFailsAtAQuorumFailsOnlyItsProposal`, `TestSkippedEntryStaysSkippedAfterAPowerLoss` and `TestRowErrorInTheAuditBackfillFailsOnlyListings` fail without the fix. `failed_entry_test.go` also covers an error that a peer lacks, a false report, and leader crashes.

## Cost

A failing record delays later ones by a round trip and a sync, or by 2 s if a running peer does not answer. A leader that alone has the error blocks commits for 2 s before it exits. There is one more message kind, which older builds drop, and one log key per skipped entry.

If only three or four replicas share the error while the others are cut off, those apply the record, diverge and withdraw. Before, the three stopped instead.

## Rows of recent sessions

Every 1,024th record, and each release of a key, writes a summary of the open and recent sessions, and a start reads the same rows. An invalid one still stopped every replica, and skipping that record would have refused all later ones.

Both now continue without the row:

- If the readable sessions match the ledger's count of open ones, the row is that of a closed session, and changes nothing.
- Otherwise the summary keeps its index. A replica that starts cannot count that session's members, and would retire an epoch that a running one keeps. So the two rules that read those counts first read the rows, and fail on all replicas alike. Storing the members in the summary would miss the sessions after it.
- A start derives an invalid row of the closed sessions' table from the session's own row. It fails only if both are invalid.

`TestRowErrorInARecentSessionStopsNoReplica`, `TestRowErrorInAClosedSessionChangesNoKeyCount` and `TestInvalidRowOfAnOpenSessionStopsNoRestartedReplica` fail without that. While a session is open, the retirement of an epoch or an operator now reads up to 1,024 rows more. With an invalid row of an open session, that vault and all retirements wait for a recovery.

Nothing is lost. A restore from the stopped replicas' own disks at first failed on the same row, because it loaded the whole state. It now loads only the log, the witness sets and the recoveries: `TestRestoreFromTheReplicasDisksRepairsAnInvalidSessionRow`.

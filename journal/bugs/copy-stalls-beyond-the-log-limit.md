# The referee waits for a recovery if one replica holds the state, and no log leads to it

This bug is open.

## Found by

A model that worked on [the log's retention](../log-retention.md).

## Symptom

Two replicas are down until the others' Raft log has outgrown their free space. Two of those others then lose their disks. All five run, and serve nothing until a [recovery without loss](../../docs/disaster-recovery.md#recover-without-loss).

## Cause

A replica copies a state only if two peers report its digest. One holds it, and its log no longer reaches the two stale replicas.

## Attempts

| attempt | result |
|---|---|
| Accept one digest in a cold rejoin with only three initialized disks | The stall ends, and no existing test failed. But all four replicas installed a row that the holder had forged, so one compromised replica could give wrong answers. `TestStateOfTheOnlyHolderIsNotCopied` now shows that |
| Keep every entry until four replicas have applied it | The stall ends, and `TestLogIsBoundedWhileTwoReplicasAreDown` fails: the log is eight times its limit after that short run. Two replicas that are down would fill the other disks, and stop the referee without any lost disk |

A fix is possible, and was not built. The stale replicas could rebuild their state from the holder's ledger entries, as a recovery does. A recovery trusts those because administrators have signed their root. Without them, the rebuild needs a certified checkpoint for the pruned entries, a full verification of all later ones, and a way to continue the holder's log that a liar cannot use to make current replicas drop theirs.

The [witnesses' check of a log](../rejoin-without-all-replicas.md), since undone, did not help. It confirmed the holder's entries, but not the rows that it had derived from them. The later round that built it had no time for the rebuild.

## Test

`TestKnownIssueTwoEmptyDisksRejoinAfterTheLogHasOutgrownTheFreeSpace` is expected to fail.

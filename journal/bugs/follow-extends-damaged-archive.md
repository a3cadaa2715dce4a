# A following archive extended a damaged file

## Found by

A model that tested the administrators' tools with real processes.

## Symptom

After one changed bit, `status` called 20 further keys synced, and a restore had 1 of 22. A destroyed archive of an idle ledger stayed "synced", also while its replacement was empty. One replica that restarted often, or lied, silenced `KeyforgeArchiveBehind`.

## Cause

The files were read only at the start and before a record, and by default nothing is recorded. A replica kept the largest report forever. The alert took the smallest lag of the five replicas.

## Fix

- The archive reads its files again 10 s after each check, or after 19 times the check's duration. On Linux it first evicts them from the page cache, which would hide a fault of the disk.
- A report expires after 30 s. A smaller one then replaces it; without one, `status` has a problem.
- The alert takes the second smallest lag. The median was rejected: behind a load balancer, an archive may reach only two replicas.

## Test

`TestFollowingArchiveFindsDamageWithoutARecord` and `TestStoppedOrEmptiedArchiveOfAnIdleLedgerIsNotCurrent` fail without the fix. `TestStatusAndMetricShowAnArchiveThatFallsBehind` expected one report to last for a minute, and now repeats it each second, as an archive does. No test damages a block below the page cache.

## Cost

The archive's machine reads its disk for at most 5% of the time. After an outage of 30 s, `status` has a problem until the archive's next request. Not measured.

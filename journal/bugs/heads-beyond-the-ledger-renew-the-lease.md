# Heads that the ledger lacked renewed the read lease

## Found by

A model that tested the [rejoin by witnesses](rejoin-by-witnesses-elects-two-leaders.md), whose stale reads outlasted the lease.

## Symptom

A second quorum that had passed its check on an idle ledger served old reads for as long as it ran.

## Cause

After that check, every report of the replica's term renewed the lease, whatever its head.

Without the rejoin by witnesses, a second quorum must poll five processes, and the first needs three others. By reading, that takes three replicas with two processes each, such as three replaced machines that boot beside two partitioned replicas. That exceeds two faults, but the witnesses are meant to cover three old disks.

## Fix

A report of the replica's term renews the lease only once the ledger contains its head. Until then the witness's previous report counts, so a follower that lags by seconds keeps its lease.

## Test

`TestHeadsBeyondTheLedgerRenewNoLease` fails without the fix. It changes the heads in transit, and starts no second quorum.

## Cost

A replica computes up to one root per witness every 5 s. A witness with a conflicting head now counts as absent for reads at once, and not only after the next election.

The fix bounds the staleness, and does not remove it: such a quorum can serve old reads for up to 10 s after the other one's first entry. Only a new witness term makes writes wait for earlier leases.

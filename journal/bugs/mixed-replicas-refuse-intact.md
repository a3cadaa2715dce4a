# `recover --intact` refused three equal disks during a rolling upgrade

## Found by

A model that tested [an earlier fix](leaderless-replica-lists-issued-keys.md), which had caused it.

## Symptom

One of the three remaining replicas ran 36c4681. The command failed with "this replica may lag". Upgrading that replica, as the error advised, left a fence that required a fourth one.

## Cause

The listing replica needed the ledger states of two peers, and 36c4681 does not answer that query.

## Fix

Lag can only add entries to the list, so it matters only for a refusal. The command sets `allow_stale` and, before it reports lost writes, reads the named replicas' ledger sizes again. Every release reports those. If one now exceeds the compared ledger, it lists nothing and asks for a repeat.

| rejected | why not |
|---|---|
| Use the applied index of the peers' announcements | An announcement may precede the operators' reports, and indices of two branches are not comparable |
| Ask the replica of the earlier release | Its ledger may be shorter, and it ignores `omit_open_sessions` |

## Test

`TestIntactRecoveryIncludesAReplicaOfTheEarlierRelease` fails without the fix. `TestIntactRecoveryReportsNoLostWritesIfALedgerHasGrown` covers the second read.

## Cost

One request field, and a status request per replica before a refusal.

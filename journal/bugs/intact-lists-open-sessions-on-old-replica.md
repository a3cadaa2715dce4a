# `recover --intact` revealed open sessions during a rolling upgrade

## Found by

A model that tested the operator's tools with real processes.

## Symptom

One of the three named replicas ran 36c4681. The command succeeded, but the sessions that were open at the outage stayed listed as lost keys, and their members kept their key files when they retired.

## Cause

The command asked the first replica with the longest ledger for the listing. One of 36c4681 ignores `omit_open_sessions`, and so [proves their offsets](intact-recovery-reveals-offsets.md).

## Fix

The command prefers an upgraded replica that lacks at most 256 entries, and compares its listing with the longest ledger. It recognizes an earlier release by the absence of `ListUnappliedEntries`. The limit keeps those entries from filling the list.

**Open:** without such a replica it still asks an earlier one, because skipping the check could lose a key. A replica that lags also proves the offsets of the sessions that opened in the entries that it lacks.

## Test

`TestIntactRecoveryPrefersTheListingOfAnUpgradedReplica` fails without the fix, and the finder's script passes. `TestKnownIssueIntactRecoveryAsksAReplicaOfTheEarlierRelease` is an expected failure.

## Cost

Usually one more request, for which the replica reads its unapplied log.

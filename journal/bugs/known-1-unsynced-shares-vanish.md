# An acknowledged key vanished when operators died with the replicas

## Found by

A model that tested the restore.

## Symptom

The key was not listed, the list was called complete, and no share could be exported.

## Cause

Members held a share only in memory until its outcome arrived, and synced it up to 5 s later.

## Fix

Members sync it before they endorse, and before a disputed key is proposed. [pending-shares](../pending-shares.md) has the design and the bound on liars. The simulation no longer waits 5 s before it cuts the pool's power.

## Test

`TestAcknowledgedKeySurvivesAPowerLossOfThePool` and `TestDisputedKeyWaitsUntilItsMembersHaveSynced` in `internal/replica/referee/inventory`. `TestReplicaWithALeaderRevealsNoOffsetOfARecordedSession` now breaks the operators' links during the session instead of before it, with the same assertions.

## Cost

One write and one sync per member and session, on the critical path. Concurrent sessions share a sync. `BenchmarkPendingShare` had measured 0.62 to 2.4 ms for both; the throughput of a cluster was not measured. A disputed key costs its runner a second sum of the dealings. Version 5 gains `TranscriptDraft` and `TranscriptReceipt`.

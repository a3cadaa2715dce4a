# A recovery from an outdated backup reopened a vault without shares

## Found by

A model that checked a recorded history, as part of [another bug](recovery-needs-erased-secrets.md).

## Symptom

After `referee recover --accept-erased-secrets`, a vault that had been closed was open, although a rotation had erased its shares. A deposit to it was lost.

## Cause

Operators delete a certified closing once a recorded backup holds it. An older backup lacks that closing, so the recovery could only list it.

## Fix

A holder verifies a certified closing before it erases the share. It now keeps that entry, under its own key prefix. A stopped replica asks for those entries only once it learns of a recorded backup that its ledger lacks, and reinstates them like other closings. Pages repeat the flag of their request, so that a late one without them does not complete the collection. No ledger rule has changed.

## Test

`erased_closings_test.go` in `internal/replica/referee/inventory`, of which four tests fail without the fix. The fifth fails if a recovery from the latest backup requests the entries.

## Cost

About 1 KB on each holder for each erased key, permanently. A replica that lacks the recorded backup collects the retained records twice, with one copy of each lost closing from each holder. Not measured at scale.

## What failed

A first attempt kept the closing among each holder's ordinary records. It closed the vault too, but empty replicas collect those records from the first ledger index, so every recovery would have fetched 31 copies of every closing.

**Open** if the restored backup predates protocol version 5, if an earlier release erased the shares, or if no holder that erased one responds with its data directory. The closing is then listed, as before. `TestKnownIssueErasedSecretsReopenAVaultWithoutSharesAtVersion4` is an expected failure. A covered closing whose shares are not erased is also only listed.

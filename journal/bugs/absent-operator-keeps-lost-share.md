# An absent operator keeps its share of a lost reshare

## Found by

A model that checked a recorded history (seed 9041).

## Symptom

An operator was down through two recoveries, with a pending share of a lost reshare. It still exported that share after a later reshare and erasure. In process, one recovery suffices, and there are two cases:

- If `referee recover` lists the missing keys after the operator's return, and the operator is outside the ledger's committee, it exports the share until the second erasure.
- Without such a listing, it exports nothing, but still stored the pending share after two rotations and erasures, even as a member of the ledger's committee.

## Cause

By reading: only an inventory completes a pending share. If that follows `endReconciliation`, the key has no recorded index, so the first `SetRecordedIndex` only stores one. Without an inventory, the share waits for an outcome of a session that the ledger has lost, and each erasure encrypts it again under the latest epoch.

## Fix

None was attempted. It was found shortly before the release, and a wrong deletion could destroy the only usable sharing of a key.

## Test

`TestKnownIssueAbsentOperatorKeepsTheShareOfALostReshare` is the expected failure for both cases.

## Cost

A share of a live key outlasts a rotation. It combines only with shares of the same lost reshare.

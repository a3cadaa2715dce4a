# Checks of a lost ledger allowed pruning

## Symptom

Found by a model's review of [the wait for members' checks](pruning-hides-an-offense.md). After a last resort, the leader pruned a disputed generation that a member had not checked. An offense that shows only in that session's record could then stay undetected.

## Cause

The leader keeps the largest checked index that each operator reports. Operators report to the new leader before the last resort is certified, and so before they halt. Those indices belong to the lost ledger, and covered as many new entries as were lost, until the leader changed.

## Fix

The leader discards the indices when it commits a last resort, and afterwards ignores any beyond its ledger. Keeping the latest report instead of the largest would not help, because a halted operator sends none.

## Test

`TestChecksOfALostLedgerAllowNoPruning` fails without the fix.

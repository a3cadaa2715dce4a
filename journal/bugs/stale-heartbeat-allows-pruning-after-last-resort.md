# A stale heartbeat allowed pruning after a last resort

## Found by

A model that reviewed pruning, by reading. Five runs on real processes did not reproduce it; a test with a delayed heartbeat does.

## Symptom

A disputed generation was pruned before one of its members had checked it, so a cheater could stay in the pool.

## Cause

An operator that lacks the record of a last resort reports how far it has checked the lost ledger. The leader ignored that index only while it exceeded the size of the new ledger.

## Fix

A heartbeat names the restart term of the last resort that its sender follows. The leader uses the index only if that is the term of its ledger's latest last resort. This replaces the comparison with the size.

## Test

`TestLateCheckOfALostLedgerAllowsNoPruning` in `internal/replica/referee/pruning`.

## Cost

One byte per heartbeat, or five after a last resort.

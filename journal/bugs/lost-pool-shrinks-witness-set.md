# An outage of the pool shrank the witness set to one member

## Found by

A model that tested replication and witnesses on real processes, at dbe2ef61. Another reproduced the case of the last resort.

## Symptom

All 31 operators were down for longer than `repair.lost_after`. Then:

- One operator that stayed away stopped all reads and writes, and only the last resort remained.
- After all had returned, one deleted store made five of six acknowledged keys unrestorable, while `status` was clean.
- A last resort that retired the absent operator kept it as the only witness.

## Cause

The delay of a loss ran while nobody could witness, and the set had no minimum size. Each loss started a smaller set, and every later entry needed a quorum of each.

## Fix

From version 7, the set [has at least a committee's size](../witness-set-minimum.md), and the selection replaces earlier small sets. A replica's delay of a loss pauses while it lacks a quorum of witnesses or the read lease, and it then confirms no loss.

## Test

These fail without their part of the fix:

- `TestLossDelayPausesWhileThePoolCannotWitness`
- The tests in `ledger/witness_minimum_test.go`, except the one for a ledger that has no small set
- `TestSelectionResumesAClusterThatWaitsForASmallSet`, `TestOnlyAnUpgradeIsSubmittedWithoutAReadBarrier` and `TestRestoreDoesNotEndInAReplacedSet`

All of 40 seeds with `simulate --pool-change` failed before this fix and those of [the coverage warning](coverage-warning-ignores-later-sets.md) and [stale replicas](stale-replicas-need-retired-witnesses.md). Afterwards, 1,292 such seeds and 1,023 default ones passed. `witnessmodel` finds the outage after two losses without the rule, and none in 83,968 states with it.

The scripts `lost-pool-shrinks-witness-set`, `one-witness-holds-only-copy` and `last-resort-keeps-dead-witness-set` waited until all operators were lost, which no longer happens. Their ports wait for twice `lost_after` or more, and accept offline operators too. All three pass, and the first two still show the bug on 0.5.0.

## Cost

See [the decision](../witness-set-minimum.md#what-it-costs). A loss is recorded later by the length of each outage.

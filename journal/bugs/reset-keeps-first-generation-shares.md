# A reset kept the shares of generation 0 once generation 1 was pruned

## Found by

A model that tested the operators' tools on real processes.

## Symptom

A last resort lost no key and no reshare. After their resets, 34 of 40 operators reported unrecorded shares, also after a rotation of the pool. A retired operator never erased its secret.

## Cause

A batch omits an outcome whose successor is pruned, so the replay never met generation 0. The review skipped that generation, [on the assumption](reset-keeps-pruned-shares.md) that the replay always meets it.

## Fix

The review covers every unrecorded share, under [one rule](../unrecorded-shares.md).

## Test

`TestResetDropsTheFirstGenerationAfterThePruningOfTheSecond` and `TestRandomLastResortsWithoutLostSessionsLeaveNoUnrecordedShares` fail without the fix. Both variants of the script pass.

## Cost

One lookup for each share of a lost key, at each start and each erasure, and once a minute on a retired operator.

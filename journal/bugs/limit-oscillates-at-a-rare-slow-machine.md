# The admission limit oscillates at a slow machine that is in few committees

## Found by

The scheduler's model. It has not been seen on real processes.

## Symptom

The cluster is saturated, every committee has ten silent members, and one operator of 300 has less than half of the others' speed. The rate is 60 to 80% of that operator's capacity, and the p99 is 2.5 to 3 s.

## Cause

See [the admission goal](../admission-goal.md#what-stands-in-the-way).

## Test

`TestKnownIssueLimitOscillatesAtASlowMachineInFewCommittees`.

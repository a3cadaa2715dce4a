# One slow machine takes the p99 of a saturated fleet above 1 s

## Found by

The scheduler's model.

## Symptom

The cluster is saturated, every committee has ten faulty members, and one pool machine has less than half of the others' speed. The rate is that machine's peak, but the p99 inside the system is 1.1 to 1.7 s.

## Cause

Beside an idle pool, [the goal is 660 ms](../admission-goal.md#a-longer-goal-beside-an-idle-pool), and the committees with that machine hold the whole queue.

## Test

`TestKnownIssueSlowMachineLengthensTheTail`.

# One slow machine takes the p99 of a saturated fleet above 1 s

## Found by

The scheduler's model.

## Symptom

The cluster is saturated, every committee has ten faulty members, and one pool machine has less than half of the others' speed. The p99 inside the system is 1.3 to 1.5 s if 40% of the committees contain it. If 10% do, it is about 5 s, at 60 to 80% of that machine's peak rate.

## Cause

Beside an idle pool, [the goal is 660 ms](../admission-goal.md#a-longer-goal-beside-an-idle-pool), and the committees with that machine hold the whole queue.

## Test

`TestKnownIssueSlowMachineLengthensTheTail`.

# Faulty operators could force endless handovers

## Found by

A model that read the code. The tests reproduced it.

## Symptom

Ten of 32 operators closed their links to whichever replica led, which caused 13 handovers in 20 s. Retired or ejected operators could do the same in a pool of any size, if they were over a quarter of the connections.

## Cause

A replica was impaired if a quarter fewer operators reached it than its peers. That counted removed operators, and in a small pool a quarter is at most f.

## Fix

Removed operators do not count. The shortfall must also exceed f, or leave fewer than t operators.

## Test

`TestFaultLimitOfOperatorsForcesNoHandover` and `TestRemovedOperatorsForceNoHandover` fail without the fix. `TestLeaderBelowTheThresholdHandsOver` covers the exception.

## Cost

In a pool below 40, a leader that lacks up to ten operators keeps leading, and its sessions with those members are disputed. Removed operators get no notice of an impairment. Earlier releases still count removed operators, which [an upgrade allows for](retired-operators-block-rolling-upgrade.md).

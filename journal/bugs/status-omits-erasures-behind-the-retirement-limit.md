# The status omitted erasures behind the limit on retirements

## Found by

A model that tested the lifecycle of operators on real processes.

## Symptom

An operator had rotated 40 times. After `rotate-pool` every key was reshared and `status` was clean, but the operator kept the exposed secret, for about another week.

## Cause

A leader retires 32 epochs of an operator and then one a day, in order. The limit also held back the epochs that the administrators had ordered replaced, and nothing reported it.

## Fix

The limit applies neither to epochs before a rotation of the pool nor to a removed operator, since neither lets an operator add epochs by itself. `status` names each operator whose oldest epoch waits only for the limit.

## Test

`TestLimitOnEpochRetirementsIsReportedAndEndsAtAPoolRotation` in `internal/replica/referee`.

## Cost

Each rotation of the pool lets a faulty operator register up to 256 more epochs.

# `operator rotate` could report an earlier secret as the new one

## Found by

Two models that read the fix of [pool-rotation-keeps-earlier-secret](pool-rotation-keeps-earlier-secret.md). It was reproduced in process, and not with real processes.

## Symptom

A recovery had lost the registration of an operator's secret. `operator rotate`, run before the operator had registered it again, succeeded without creating a secret.

## Cause

The request was for the ledger's epoch plus one, which the earlier secret has. That fix's delay of 3 s widened the interval.

## Fix

The request is for the epoch after any unregistered secret, unless the process has created that since its last registration.

The first fix left out an operator without a registered epoch. A model that read it noticed that a backup from before the first key can lack a genesis operator's first registration, so that exception is removed.

## Test

`TestRotationRequestIsNotSatisfiedByASecretWhoseRegistrationIsLost` and `TestRotationRequestIsNotSatisfiedByAFirstSecretWhoseRegistrationIsLost` fail without the fix.

## Cost

A command that is repeated after a crash between a secret's creation and its registration rotates twice.

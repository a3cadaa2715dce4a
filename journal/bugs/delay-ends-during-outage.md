# A delay ended while its owner could not object

## Found by

A model that tested the clients during outages of the witnesses.

## Symptom

11 of 31 operators were down across the end of an enrollment delay. `spending-key cancel` ran throughout, sent nothing, and the pending recovery key became permanent. A vault closed likewise during `key reopen`.

## Cause

Both commands read first, which fails without a read lease. The delays ran on, and the replicas' reports won the race after the outage.

## Fix

Each replica counts only the time in which it can serve reads, and ends no delay within 5 s of an outage. See [delays-and-outages](../delays-and-outages.md).

## Test

`TestOutageDoesNotCountTowardTheLastStep` in `internal/replica/referee/closing`, and `TestWitnessOutageDoesNotCountTowardTheEnrollmentDelay` and `TestEnrollmentDelayDoesNotEndWhileAllReplicasAreDown` in `signingservice`. Two more show that one replica prolongs neither delay.

## Cost

An outage postpones closings and enrollments by its length, and the printed deadline is then early. Three replicas that each restart more often than once a day hold an enrollment back, as they do a closing.

# A worker could miss an authority change for good

## Found by

Seed 432942 of the simulation, at 32231fdf.

## Symptom

A worker knew change 1 for 90 s after the faults had ended, while the ledger had change 2. Its own replica had withheld that. Such a worker accepts a replaced key until one of its links reconnects.

## Cause

A link can drop a message, so replicas repeat their announcement at doubling intervals. Workers had a sender of their own, which sent each change once. That the other replicas' copies were lost in this seed is inferred from its partitions.

## Fix

Workers get every announcement and repetition. Their separate detection of a change is deleted.

## Test

`TestWorkerLearnsAChangeWhoseAnnouncementsWereDropped` fails without the fix. The seed passes, but with another schedule.

## Cost

A few more messages per worker after a change.

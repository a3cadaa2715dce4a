# A witnessed admission blocks the upgrade of a stuck cluster

## Found by

A model that tested the upgrade from 0.5.0 on real processes.

## Symptom

0.5.0 admitted an operator that the limit per failure domain kept out of the witness set, and acknowledged a later key. After an outage of the pool, it waited for a small set with an absent member of that domain. The selection was refused, even with `--force`, because the admission "is not known to be witnessed". If that member is gone, the refusal leaves only the last resort.

## Cause

`checkAdmissions` inferred the last witnessed admission from the highest ID among the members of witnessed sets. An operator that has never been a witness is in none of them, and takes the absent member's place in the selection's set. By reading, the limit of 63 members has the same effect.

## Fix

It counts the admissions from the witnessed size on, in the index of the records that operators copy. IDs follow the order of the admissions, so exactly that many of the highest IDs are not witnessed.

## Test

`TestWitnessedAdmissionDoesNotBlockTheSelection` was the expected failure, and now also selects the version and issues a key. `TestSelectionWaitsForAnAdmissionThatASmallSetHasNotWitnessed` still shows the refusal.

## Cost

While a small set has unwitnessed entries, each update of a replica's condition reads the administrative and credential records among them.

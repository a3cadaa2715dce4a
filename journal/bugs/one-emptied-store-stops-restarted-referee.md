# One emptied store beside ten absent witnesses stops restarted replicas (open)

## Found by

A model that tested the fixes of witnesses and the upgrade on real processes.

## Symptom

Ten of 31 operators were down. Another one deleted its witness store while all replicas restarted. The referee then served nothing beside 21 running witnesses. The manual warned only of more than ten empty stores.

## Cause

Restarted replicas [need X = 21 stores with a first position](../emptied-witness-stores.md), and only 20 responded.

## Why no fix is possible

The ten absent witnesses, the emptied one and ten liars are a quorum. They may have acknowledged an entry that the ten other witnesses never received, and past which the replicas' disks were rolled back. The replicas receive the same reports in both cases. Service resumes as soon as one absent witness returns, and the manual now counts absent and empty stores together.

## Test

`TestKnownIssueOneEmptiedStoreBesideAbsentWitnessesStopsRestartedReplicas` is an expected failure, and also checks that return.

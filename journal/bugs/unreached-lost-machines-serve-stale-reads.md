# Lost machines that no witness reached served stale reads

## Found by

A model, on real processes.

## Symptom

Three replicas were cut off and kept running. Administrators recovered the referee on new machines, and the operators moved to those. A client that dialed the old machines, and had not seen the recovered ledger, still got their keys, including the state `open` of a vault that was closed since. They certified nothing new.

## Cause

Replicas learn of a fence only from witnesses, which dial out. These machines see exactly what a referee sees during an outage of all operators, and the design kept certified data readable then.

## Fix

A response that claims freshness needs a [read lease](../read-leases.md), and witnesses store no segment of a new term until the earlier leases have expired.

## Test

`TestReplicasThatNoWitnessReachesLoseTheirLeaseBeforeAFenceTakesEffect`, `TestRecoveryIsNotWitnessedWithinTheLeaseOfLostMachines` and `TestOnlyExportsBackupsAndTheStatusNeedNoReadLease`.

## Cost

Reads stop within 10 s of an outage of 11 of 31 witnesses, or 27 of 63. Exports and backups do not.

# Lost machines that no witness reaches serve stale reads

**Open.**

## Found by

A model, on real processes.

## Symptom

Three replicas were cut off and kept running. Administrators recovered the referee on new machines, and the operators moved to those. A client that dialed the old machines, and had not seen the recovered ledger, still got their keys, including the state `open` of a vault that was closed since. They certified nothing new.

## Cause

Replicas learn of a fence only from witnesses, which dial out. These machines see exactly what a referee sees during an outage of all operators, and the design keeps certified data readable then. A machine that restarts, or has no leader for 5 s, does refuse.

## Options

| option | gain | cost |
|---|---|---|
| A read needs W head reports from the last 10 s, and a restore waits that long after its fence | No stale read within the fault model | Reads stop 10 s into an outage of 11 of 31 witnesses, or 27 of 63. Exports and backups could stay available, since they claim no freshness |
| The same with W − f reports | Reads survive the loss of 20 of 31, or 36 of 63 | One liar and ten honest witnesses on the old machines' side of a partition still keep them serving |
| A lease of minutes, for which no restore waits | Reads survive short outages, and no closed vault is shown open, because a closing takes days | Verdict lists and revoked certificates stay stale for the lease |

Only the first is a fix. It gives up a documented behavior, and none was built or measured.

## Test

`TestKnownIssueReplicasThatNoWitnessReachesServeReadsAfterAFence` is an expected failure.

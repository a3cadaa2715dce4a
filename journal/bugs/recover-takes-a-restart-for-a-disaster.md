# `referee recover` took a restart for a disaster

## Found by

A model that tested recoveries, with the scripts `repeated-last-resort-suspends-tenants-again` and `recover-after-restart-asks-for-a-restore`. The late replica showed in a promise check.

## Symptom

Repeated just after all five replicas had restarted, the command committed a second last resort, which suspended every tenant again, or asked for a needless restore. It also exited with status 1 if a replica did not listen within 10 s of its start.

## Cause

The command concluded from what was missing at one moment: a leader, or a response.

## Fix

Each replica reports whether its disk counts toward a rejoin. With three such disks, the command waits for the leader as it would for a running referee, and exits with status 3 if none appears. The manual already allowed at most two in a recovery.

While the replicas that it lacks are only silent, it warns after 10 s and waits until its `--timeout`, after which the status is 3. A wrong certificate or a refusal still ends it after 10 s.

## Test

`TestRecoveryWaitsForReplicasThatRejoinByThemselves` and `TestRecoveryWaitsForAReplicaThatStartsLate` fail without the fix.

## Cost

One field of the status. A compromised replica that claims such a disk beside two real ones delays a recovery until one of those is emptied. With a wrong address, the command waits after its warning.

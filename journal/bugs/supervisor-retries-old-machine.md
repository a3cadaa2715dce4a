# A supervisor restarted a replaced machine's process until it took over

## Found by

A model that followed a lead from the review of the [objections](../machine-generations.md#objections).

## Symptom

After an objection the old process exited with status 1, and the systemd unit or `keyforge up` started it again. A process that starts while its replacement is down rejoins, so the next restart of the replacement would hand the replica to the old machine. That step was shown in the unit tests' harness, and not under systemd.

## Cause

A supervisor could not tell an objection from a crash.

## Fix

The process exits with status 6, after which neither the unit nor `keyforge up` restarts it. Nothing is stored, so a manual start or a reboot is a new attempt.

## Test

`TestReplacedReplicaIsNotRestarted` and `TestReplacedMachineCannotDropKeyOfItsReplacement` fail without the fix. The unit has not run.

## Cost

A replacement that was started beside the running old process must be started again once that has stopped.

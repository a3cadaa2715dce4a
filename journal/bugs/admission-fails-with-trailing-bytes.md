# An admission during an upgrade failed with a decoder's error

## Found by

A model that tested the clients.

## Symptom

`admin admit` through a replica of 36c4681 exited with 2 and "66 trailing bytes", in a cluster whose administrators had changed.

## Cause

The request ends with the signatures that [bind it to the administrators](proposal-survives-administrator-change.md), which that release cannot decode.

## Fix

The SDK names the release and the remedy, and the command exits with 1. Resubmitting without those signatures was rejected: an earlier leader would then commit a proposal that a change of the administrators has voided.

## Test

`TestBoundAdmissionNamesTheReleaseThatRefusesIt` in `internal/testbed/compatibility`.

## Cost

None. Until its replicas are upgraded, such a cluster still admits operators only with the earlier CLI.

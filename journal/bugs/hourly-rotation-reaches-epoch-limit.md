# Scheduled rotations used up an operator's 256 epochs

## Found by

A model that read the limits on rotations.

## Symptom

An operator with a short `epoch_rotation_interval` registers epochs faster than they are retired: hourly, it reaches the ledger's limit in about 12 days. It could then follow neither `admin rotate-pool`, nor replace an epoch that a restored key file lacked, until the next retirement. It repeated the refused registration every second.

## Cause

The schedule ignored the number of epochs that are not retired.

## Fix

The schedule pauses at 224 such epochs, and resumes with each retirement. The other 32 are for requested and required rotations.

## Test

`TestScheduledRotationsLeaveRoomForOtherEpochs`. The refusals at the limit follow from reading, and were not run on a cluster.

## Cost

The schedule pauses 32 epochs earlier than the ledger would refuse it.

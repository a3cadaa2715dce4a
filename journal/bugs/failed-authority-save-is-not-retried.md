# One failed write of the `.authority` file made the checkpoint unusable

## Found by

A model that tested the clients.

## Symptom

A process whose disk was full when it learned of a new replica key later saved checkpoints that this key had signed. Every other process of the profile, and its own restart, called the checkpoint file damaged.

## Cause

The file was written once for each change, and the checkpoint was saved regardless.

## Fix

A failed save is logged, and repeated every second and in `Close`. A checkpoint is written only after the changes. A process saves each authority once, so that it does not restore a change that a reset has dropped.

## Test

`TestFailedAuthoritySavePrecedesTheCheckpointAndIsRepeated`.

## Cost

The checkpoint file does not advance while the `.authority` file cannot be written.

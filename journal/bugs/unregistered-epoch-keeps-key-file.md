# An unregistered epoch kept a retired operator's key file needed

## Found by

A model that tested the administration.

## Symptom

After an `operator rotate` that timed out and a retirement, `operator status` never allowed destroying the key file.

## Cause

The daemon waited for a certified erasure of each local epoch, and none can exist for an epoch that was never registered.

## Fix

The [certified final erasure](key-file-destroyed-early.md) erases every local epoch.

## Test

`TestUnregisteredEpochIsErasedWithTheRegisteredOnes`.

## Cost

It needs protocol version 5.

# `operator status` allowed destroying a key file without proof

This also covers `unregistered-epoch-keeps-key-file`, and a retired operator with a pending share.

## Found by

A model that tested the administration. The pending share came from reading.

## Symptom

- A retired operator that had restored an older key file was told to destroy all backups, although the latest recorded backup needed its newer epoch.
- One whose only irreplaceable share was pending erased the secret that encrypts it, and got the same advice.
- One with an epoch that it had never registered was never given the permission.

## Cause

The daemon inferred the permission from its empty set of epochs. It kept its last secret for unrecorded shares, but not for pending ones.

## Fix

The permission needs a [certified final erasure](../final-erasure.md), and a store without unrecorded or pending shares. The daemon reads that from the store, because the cached flags stay set after the last such share is deleted.

## Test

`TestRestoredOlderKeyFileDoesNotAllowDestruction`, `TestUnregisteredEpochIsErasedWithTheRegisteredOnes`, `TestKeyFileIsNeededUntilVersion5CertifiesTheFinalErasure`, `TestRetiredOperatorWithOnlyAPendingShareKeepsItsKeyFile` and `TestFinalErasureNeedsVersion5AndEveryEpochErased`.

## Cost

A ledger rule of version 5, and one record per removed operator. Before version 5, the answer is always "keep". A pending share that never settles keeps the key file needed.

# `rotate-pool` accepted a secret that an operator had created before it

## Found by

Seeds 749, 5105, 5952 and 7995 of the simulation at 624e7889.

## Symptom

An operator created epoch 2, and a disaster lost the registration before any witness had it. After the recovery, the administrators rotated the pool. The operator registered epoch 2 again, and nine keys moved to that secret from before the rotation, and stayed there.

No disaster is needed: an operator that stops, or is cut off, between creating a secret and registering it does the same. In seed 5105, the lost registration was an operator's first.

## Cause

A rotation requires the registered epoch plus one, whatever the age of that secret, and required nothing of an operator without a registered epoch. The [earlier fix](pool-rotation-keeps-earlier-secret.md) had become one for the last resort only, because a recovery without a loss keeps every certified registration. It does not keep the others.

## Fix

The operator signs, with its registration, the digest of the rotation that it knew when it created the secret. From protocol version 6, the ledger rejects any other registration until the latest rotation is satisfied. A first epoch is admitted without that, and must be replaced.

| option | result |
|---|---|
| The operator replaces a secret that is unregistered after a second, and waits 500 ms after a start for the replicas' statuses | Built first, and removed. Replicas send no status while they require nothing, so a late status still let the old secret in. Two rotations with no registration between them also required the same epoch. A wait of 3 s missed the limit of `TestRestartRegistersSameUnregisteredEpoch` |
| Require one more than both the next epoch and the previous requirement | Needs no new record. But it skips a number at every rotation, and assumes that a key file is at most one epoch ahead of the ledger. After a last resort it can be any number ahead |
| Name the rotation by its ledger index | A recovery can lose an uncertified rotation, and give that index to another one |
| Admit every registration, and raise the requirement past one without the claim | Reshares for a rotation are exempt from the limit per key, so a faulty operator could repeat them |
| Reject first epochs too | Built, and undone. Followers refuse draws that skip a first epoch which they have verified, so they had to track rotations. No erasure covered the skipped first secret |
| **Name the rotation by its digest** | Chosen. The signature keeps a compromised leader from attaching the digest to an earlier registration |

## Test

`TestPendingRotationAcceptsOnlyAnEpochThatNamesIt`, `TestEarlierSecretIsNotRegisteredWhileTheEpochStatusIsLate`, `TestSecondRotationReplacesTheUnregisteredSecretOfTheFirst` and `TestPoolRotationReplacesAnUnregisteredFirstSecret`. The simulation now requires every key to leave the secrets that were in a key file before a rotation, registered or not.

## Cost

The key file does not say for which rotation a secret was created, so a restart before its registration skips an epoch number. While a rotation is pending, an operator registers nothing until it reaches three replicas. One that was admitted before a rotation, and first starts after it, rotates at once.

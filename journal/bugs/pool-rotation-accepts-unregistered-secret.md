# `rotate-pool` accepted a secret that an operator had created before it

## Found by

Seeds 749, 5105, 5952 and 7995 of the simulation at 624e7889.

## Symptom

An operator created epoch 2, and a disaster lost the registration before any witness had it. After the recovery, the administrators rotated the pool. The operator registered epoch 2 again, and nine keys moved to that secret from before the rotation, and stayed there.

No disaster is needed: an operator that stops, or is cut off, between creating a secret and registering it does the same. In seed 5105, the lost registration was an operator's first.

## Cause

A rotation requires the registered epoch plus one, whatever the age of that secret, and required nothing of an operator without a registered epoch. The [earlier fix](pool-rotation-keeps-earlier-secret.md) had become one for the last resort only, because a recovery without a loss keeps every certified registration. It does not keep the others.

## Fix

The operator remembers a secret that an earlier process has created, or that is unregistered after a second. If a rotation requires that epoch, it creates another, and registers only that one. A secret that it has created because of a rotation is exempt. One from an earlier process waits 500 ms, so that the replicas' statuses arrive first: they now send an unmet requirement as soon as the operator connects. No clock is compared.

From protocol version 6, a rotation also requires epoch 2 of an active operator that has registered none.

**Open:** replicas send no status while they require nothing, so the operator cannot wait for a definite response.

- If it registers the secret before a majority's statuses arrive, it replaces it afterwards. Keys with three reshares that have moved to it meanwhile stay for `repair.min_generation_age`. If it restarts in between, it does not replace the secret.
- Two rotations with no registration between them require the same epoch, so a secret that was created for the first satisfies the second.

A wait of 3 s was tried, and missed the limit of `TestRestartRegistersSameUnregisteredEpoch`.

A further `rotate-pool` repairs both cases. A ledger rule would close them: require one more than both the next epoch and the previous requirement, and let operators skip to that number. It was not built, because it changes every epoch number that users see.

## Test

`TestPoolRotationReplacesAnUnregisteredSecret` and `TestPoolRotationReplacesAnUnregisteredFirstSecret` fail without the fix, and the four seeds pass at 624e7889 with it. `TestKnownIssueLateEpochStatusLeavesAKeyOnAnEarlierSecret` and `TestKnownIssueSecondRotationAcceptsTheUnregisteredSecretOfTheFirst` are expected failures for the open cases.

## Cost

A registration that a restart has interrupted is 500 ms late. If the secret was created for a rotation of the pool, the operator replaces it needlessly, and skips an epoch number. An operator that was admitted before a rotation, and first starts after it, rotates at once.

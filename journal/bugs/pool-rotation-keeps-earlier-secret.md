# After a recovery, `rotate-pool` reshared keys to a secret from before it

## Found by

A model that tested the recovery with real processes.

## Symptom

Operators whose own rotation a recovery had lost returned after a `rotate-pool`. Keys with three reshares moved to their lost epoch and stayed there for `repair.min_generation_age`, while `status` showed no unfinished rotation.

## Cause

Such an operator registered its earlier secret again, and [replaced it](recovery-drops-pool-rotation.md) only then. For the referee, the first step met the pool's rotation, and the second was a single operator's, which the limit per key covers.

## Fix

It replaces the secret first, and registers only the new one. The ledger accepts the gap, and its erasure covers the unregistered epoch. After a recovery, an operator waits 3 s for the replicas' requirement before it registers a secret that may precede a rotation.

**Left open, until [a ledger rule](pool-rotation-accepts-unregistered-secret.md) replaced the wait:** one that learns of the rotation later has registered the earlier secret by then. It cannot wait for a definite answer, because replicas send no status while they require nothing. Exempting one more epoch from the limit was rejected on paper: with scheduled rotations, every holder would then reshare each key. A second `rotate-pool` moves the keys.

A model that tested the fix showed a second case. A paused or partitioned operator does not wait, because its secret follows every rotation that it has copied. Tried and undone: every repeated registration waits. The finder's script then passed, but that delays the whole pool after a recovery, and `TestBackupFromBeforeARotationStaysUsable` no longer found its key's shares at generation 1.

## Test

`TestPoolRotationResharesNoKeyToASecretWhoseRegistrationIsLost` fails without the fix, and the finder's script passes. `TestKnownIssueOperatorThatLearnsOfAPoolRotationLateKeepsASecret` and `TestKnownIssueRunningOperatorRegistersASecretBeforeAMissedRotation` are expected failures.

## Cost

In a cluster that has had a recovery, those registrations are 3 s late. So is one that a restart has interrupted.

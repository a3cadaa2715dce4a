# A first enrollment was refused during an outage

## Found by

The [promise check](../promise-check.md), as `C7/unjustified-refusal`, in CI's seed on two shared cores.

## Symptom

`spending-key enroll --recovery-key` exited with status 1 and "tenant tenant-3 has no recovery key yet", although it was that tenant's valid first enrollment. The right status is 3, which says to repeat the command. No release has this.

## Cause

If its first read takes over 3 s, the command tries a replacement, because a leak cannot wait. After a refusal it reads again, to learn whether this is a first enrollment. If that read timed out too, it returned the replacement's refusal.

## Fix

It returns the read's error, followed by the refusal. A host with an active chain still returns the refusal, because its command is no first enrollment.

## Test

`TestFirstEnrollmentDuringAnIntermittentOutageCanBeRepeated` in `internal/tools/cli` fails without the fix.

## Cost

During an outage, a replacement with the wrong recovery key on a host that has never enrolled exits with status 3 instead of 1. Its message still names the key.

# A delayed announcement stopped a replica that was rolled back

## Found by

A model that followed a lead about [the refusal of older builds](../machine-generations.md#older-builds), in the unit tests' harness. No release has that refusal.

## Symptom

A replica was rolled back to an earlier release. The last announcements of its stopped process arrived after the first ones of the new process, as after a retransmission. All four peers sent the new process a notice, and two stop it.

## Cause

A peer took any announcement after a refusal as proof that both processes were alive.

## Fix

It sends the notice only once the upgraded process has kept announcing itself for 750 ms after the first refusal. The older build is refused meanwhile, as before. A challenge would be a stricter proof, but a peer sends those [only to the address that it dials](../one-process-per-replica.md#rejected), which may be the old machine's.

## Test

`TestDelayedAnnouncementsOfStoppedProcessDoNotStopItsRollback` fails without the fix.

## Cost

A replaced machine on an earlier release exits up to 750 ms later. A link that keeps delivering a dead process's announcements for that long still causes one exit.

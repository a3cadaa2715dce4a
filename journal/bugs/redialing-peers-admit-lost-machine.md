# Peers that were redialing let a lost machine skip the wait for an objection

## Found by

The script `lost-machines-stop-version-3`, which failed now and then. With its last reboot in a loop, it failed twice in 30 reboots. No release has objections.

## Symptom

A lost machine with an empty disk rejoined 280 ms after its start, and the recovered replica with its key exited, although it had links to the other four.

## Cause

The recovered replicas dialed the lost machines, and redialed each other as those exited. Meanwhile their announcements did not reach each other. Two peers in that state report that they are [isolated](../machine-generations.md#objections), and the claimant then answers at once, and ignores the objection that follows. The logs show the times and links, but not the reports.

## Fix

This fix was incomplete, and [a later one](down-replica-lets-lost-machine-skip-objection.md) replaces it.

The wait is skipped only in the conditions of a rejoin by fence. A peer reports isolation only if, from a third replica, no process has sent it anything for 300 ms. The claimant ignores the reports if more than two of its challengers run.

With 750 ms of silence, the boot in `TestAcknowledgementOfEarlierBootIsDropped` was confirmed too late for that test.

## Test

`TestBrieflyIsolatedPeersDoNotAdmitOldMachine` fails without the fix. The loop passed 140 reboots.

## Cost

A rejoin beside two running and two waiting replicas takes 750 ms longer.

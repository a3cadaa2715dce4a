# The status during an upgrade advised empty disks

## Found by

A model that upgraded a cluster of 70 operators by the manual.

## Symptom

Step 3 has the administrators read the status of one follower on the new release. Its first problem named the four serving replicas as missing, and said "start the missing replicas, even with empty disks". Doing that would have destroyed four of the five disks.

In step 5, a refusal said to start an archive although one was running. Its profile lacked the new address of the leader, which counts only the reports that it receives itself.

## Cause

Replication cannot tell a stopped peer from one with another link protocol. The transport knew the difference, but the status did not ask.

## Fix

A replica reports that a peer "runs an earlier release" and, before the selection, that it waits for that peer's upgrade. The refusal names the leader whose endpoint the archive needs.

## Test

`TestLoadedClusterRollsBackAndUpgradesWithoutAFailedRequest` reads both texts from a real follower beside replicas of c5569bf2. `TestSelectionWaitsForItsConditionsAndForceForAnArchiveAndAQuorumOfWitnesses` checks the refusal.

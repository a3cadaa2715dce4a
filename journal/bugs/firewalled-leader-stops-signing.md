# A firewall on the leader stopped signing

## Found by

A model that stressed the cluster with partial partitions.

## Symptom

With the leader's API port blocked, nothing could be signed or revoked, and `transfer-leader` failed too. With both coordinators blocked at the leader, nothing could be signed. It kept leading in both cases.

## Cause

Each of these requests had one network path, and the leader's health covers neither.

## Fix

The blocked connection runs over the links between replicas. See [tunnels](../tunnels.md).

## Test

`TestBlockedPathsToTheLeaderStopNoSignature` blocks both paths, and fails without the fix. `TestRelayedLinkLastsOnlyWhileThePathIsBlocked` covers the return to the direct path.

## Cost

One new link message, which earlier releases discard with a warning. A tunneled connection waits 400 ms at first, and a relayed link has one more hop. While a replica is down, each coordinator asks for a relay once a second. Not measured.

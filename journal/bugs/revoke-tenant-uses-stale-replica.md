# `admin revoke-tenant` took the tenant's keys from a stale replica

## Found by

A model that ran the commands while the profile's first replica was cut off.

## Symptom

The command revoked an old key, or said that the tenant had no access, while its current certificate still worked. `admin retire --output` did not know a new operator. `status` reported a cluster without a leader while four replicas served.

## Cause

A replica without a leader answers `GetStatus` from its own ledger, and the SDK accepted that first response. The leader passed no read barrier for it either.

## Fix

The leader passes a read barrier, and names no leader if that fails. A status whose `replica` is its `leader` is therefore current. After any other response, the SDK asks all replicas for the leader's. The two commands use only that. Otherwise they warn and sign an action that the ledger checks by itself, as they do for an administrator who is offline.

A new field for the barrier's result was rejected: replicas of earlier releases would not set it.

## Test

`TestAdminCommandsDecideNothingFromAStaleReplica`, `TestStatusComesFromTheLeaderWhileTheFirstEndpointIsCutOff` and `TestStatusNamesItsReplicaAsLeaderOnlyAfterAReadBarrier`. The SDK's stub replica now names itself as the leader.

## Cost

One read barrier per status. Without a leader, `GetStatus` waits up to 3 s more for replicas that do not respond. Not measured.

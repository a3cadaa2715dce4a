# Calls within their quotas stopped the referee

## Found by

A model that ran the API's methods for 100 tenants on real processes. [work-bounds](../work-bounds.md) has the runs.

## Symptom

Beside `GetStatus`, `ExportKey`, or `GetKeys` with `prove_tenant`, another tenant got no key and no signature in 10 s, and replicas reported that no leader was reachable. Beside `CancelEnrollment`, its reads took 6.5 s.

## Cause

Only the memory budget bounded the calls of all tenants, at about 12,000 per replica. All of them computed at once, and waited for the event loop's mutex in front of Raft. Followers forwarded all of theirs to the leader. Nothing bounded tenants' records, owners' approvals, or rounds of attestations.

## Fix

Three pools of slots, in which callers take turns, bound the handlers that compute, the forwarded calls, and the records and approvals. At most 16 rounds of attestations are new at once.

## Test

`TestOneTenantsReadsComputeInTurnWithAnothers`, `TestFollowerForwardsABurstToTheLeaderGradually`, `TestWorkOfOtherNodesIsBoundedOverAllTenants` and `TestAttestationsOfManyTenantsTakeTurnsAlsoBesideSilentOperators` each fail without their bound.

## Cost

- A follower forwards at most 128 calls per round trip, but at least 512 a second. A replica commits at most 64 tenants' records at once, besides those of signatures.
- A call waits behind its own caller's earlier calls of the same class. A thief with a tenant's certificate and 4,096 connections can so delay a replacement through a follower by about 9 s. That was computed, and a tester [measured worse](thief-blocks-replacement-in-peer-slots.md), which is fixed.
- Each wait of a handler takes one more mutex twice. We did not measure the peak rate of reads again.

# A thief's calls blocked large replacements, attestations and reopenings

## Found by

A model that tested the clients on real processes. Another suspected the follower's slot.

## Symptom

While a stolen certificate held the 512 calls of class `other`, a tenant with 8 P-256 approvers could not replace its spending key, and with 64 operators no replacement was attested. Reading showed more: reopenings and enrollments had no [reserved slot](thief-exhausts-replacement-quota.md), and all callers of a follower shared one slot at the leader.

## Cause

The slot took requests of 1 KiB and messages of 4 KiB. The attestations of 3,000 operators have about 1 MB.

## Fix

The slot takes 4 KiB, and three more methods. At the leader, a follower has as many slots as it can admit calls of one tenant.

The attestations are encoded one by one while they are sent, from the round that all concurrent calls share. Concatenated Protobuf messages decode as one, so the response is unchanged.

| rejected option | why |
|---|---|
| A larger slot | 4,096 connections with 4 MB each |
| A shared pool for large responses | The thief fills it with responses that it does not read |
| Pages | 300 round trips, and the thief's rounds evict the owner's |
| A streaming method | Replicas of 0.5.0 lack it, and clients are upgraded first |

## Test

`TestExhaustedQuotasDoNotBlockTheLargestLinkInTheLargestPool`, with 16 P-256 approvers and 3,000 operators, `TestExhaustedQuotasBlockNoReopeningCancellationOrEnrollment` and `TestThiefDoesNotOccupyAFollowersReservedSlotAtTheLeader` in `internal/replica/apiserver`.

## Cost

Outside the memory budget: up to 144 MiB of forwarded calls per follower, and a tenant's rounds of the last 10 s, at most 50. A caller must read the attestations within 10 s. In JSON they still count toward the limits.

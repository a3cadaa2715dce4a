# A thief's calls blocked the replacement in the bounds over all tenants

## Found by

A model that tested the [new bounds](../work-bounds.md) on real processes. No release has the bug.

## Symptom

A thief with the certificate and the spending key queued creates, repeated signed reshares, and repeated a refused `CancelEnrollment` on 4,000 connections to each of four replicas. The owner's `spending-key enroll` exited with status 3 after 30 s, and the leaked key stayed active.

## Cause

Each pool served the calls of one account and class in order of arrival, and the owner shares both with the thief. The connections' reserved slots put 16,000 calls in front of the owner's. Redraws kept their peer slots while they waited for the limiter, so that queue advanced by only 256 calls a second.

Reading the other bounds showed the same mistake three more times:

- The forward slots and the processor slots had the same order.
- An enrollment held the lock of its tenant's token while it waited for a peer slot, and every holder of that lock waited for a processor slot. A cancellation needs the lock, and so waited once for each call in front of it.
- The thief's expensive methods shared a queue with the owner's reads.

The rounds of attestations lack it, because one round serves all of a tenant's waiting requests. An administrator has its own account, and so its own queues.

## Fix

- A replica checks a replacement, a cancellation or a reopening against its own ledger. If that accepts it, the call moves to a separate queue in every pool. The certificate alone can reopen an open vault, so only the reopening of a closing vault counts.
- Those three records have their own pool, and so have redraws.
- Each method that may use a reserved slot has its own queue per account.
- The holder of a token's lock waits for no slot. That lock already admits one enrollment per tenant.

| rejected | why |
|---|---|
| A queue per connection | The thief has 4,096 of them, and a follower forwards all of its calls on one |
| Verified records bypass the pools | A tenant can sign any number of valid links |
| Verify before the first processor slot | Thousands of calls would compute at once again |

## Test

`TestObjectionPassesTheRefusedRecordsOfAThief` (8 s without the fix, for each record), `TestOtherMethodsOfAThiefDoNotPrecedeTheOwnersRead`, `TestWaitingRedrawsDelayNoRecord` and `TestHoldersOfAnEnrollmentTokenWaitForNoSlot` each fail without their part. No Go test covers the separate queue in the forward slots. In the tester's script, the replacement took 1.6 s.

## Cost

- A replica verifies those three records once more.
- A replica runs up to 64 objections, 64 other records, 512 redraws and one enrollment per tenant at once, where all four shared one bound. A tenant can have 11 more queues, and so more turns.
- A request that the local ledger refuses waits among the thief's calls of that method. That includes the repetition of an objection that is in effect, and one at a follower that is behind.

## What stays open

A call still waits for its first processor slot behind the thief's calls of the same method. Only computation precedes it there, but that is slow on a saturated replica. We ran 100 tenants with 150 creates each at every replica, on eight cores of a machine with a load average of 120 to 200. Each figure is one run.

| | a revocation | a replacement | a replacement beside a thief's 500 refused ones per replica |
|---|---|---|---|
| This fix | 2.3 s | 11 s | **Exit 3 after 30 s** |
| With a second pool of processor slots for the methods of the reserved slots (removed) | 3.1 s | 7.4 s | **Exit 3 after 30 s** |

That the replacement waits at this slot is from reading. The second run's last error was the account's `memory` limit, which we did not trace. In an earlier run, the load generators shared the cluster's cores and the thief held the administrator's certificate, and revocations failed too.

Left to try: verify an objection before its first slot, in a pool whose holders never take the event loop's mutex. That would not help the owner's reads, which carry nothing that the thief lacks. The bounds stay, because without them 100 tenants [stopped the referee](calls-within-their-quotas-stop-the-referee.md) for everyone. `TestKnownIssueOwnersReadWaitsBehindAThiefsCallsOfTheSameMethod` shows the order.

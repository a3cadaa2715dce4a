# A share of the processor for each peer

## Problem

Each peer had six budgets, in messages a second. A valid justification for a forged committee of 64, submitted as evidence, costs a replica 7.5 ms and is no offense. Thirty operators within their budgets thus asked each replica for 2.3 cores, and 0 or 5 of 54 keys were issued. Budgets per peer do not bound their sum, and budgets per message do not follow the cost.

## Options

| option | outcome |
|---|---|
| Ignore a peer after three refused submissions | Fixes this one message. Evidence that convicts a key outside the pool is as costly, and is not refused by the judge |
| Measure each link's time in the event loop, and delay its reader | Covers every message. Not built: wall time on a saturated machine is mostly waiting, the answer that completes a batch would pay for the whole batch, and a delayed link also delays heartbeats, which skips an honest operator in draws |
| A fair queue in front of the workers | Keeps honest latency low, but attackers still fill every idle core |
| **Estimated costs, and one meter that divides a fixed rate among the debtors** | Chosen. It is deterministic, so the simulation runs it |

The meter is generalized processor sharing over token buckets: every peer with a debt is repaid at the same rate. A peer within its share is never refused, however many flood. Only work that the node has not asked for is charged.

It replaces four of the referee's six budgets and the member's limiter for suspect descriptors. It also covers what had no limit: other replicas' evidence, drafts, approvals and assignments, and a runner's updates. Heartbeats and epoch registrations keep their own rates, so that no debt makes an operator look offline.

## Result

`scenarios/refused-evidence.json`, one run at a load average of 70 on 32 cores: all 78 keys, with a p99 of 59 ms in the steady phase.

## Not covered

Messages that cost little more than their decoding are bounded only by each link's limits. A compromised replica can still use much of an operator's processor with sessions that it invents, up to its quota.

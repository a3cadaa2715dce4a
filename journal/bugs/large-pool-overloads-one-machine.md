# A pool of 3,000 operators overloads one machine

## Found by

A model that ran each scenario alone, at e1c3588a.

## Symptom

`large-pool-idle` failed after about three minutes, because operators had no registered epoch yet. In the next run, of `large-pool`, clients at times reached no leader, and a replica reported a round trip of 1.5 s to a quorum. It issued 1,412 of 3,517 keys, and its audit reported 201 violations, among them operators that lacked some of their shares.

Neither repeated in a comparison with the previous release, one run each, on 32 cores with up to 18% steal time:

| | 36c4681 | b0e94159 |
|---|---|---|
| `large-pool-idle`: start, s | 88 | 65 |
| Its p99, ms, with a limit of 350 | 285 | 1,460 |
| `large-pool`: keys issued, of those requested | 7,276 of 7,276 | 4,913 of 4,913 |
| Shares verified, with none missing | 225,435 | 152,177 |
| p99 of the second phase, ms, with a limit of 350 | 2,354 | 13,108 |
| Thousand keys an hour in the third phase, with a target of 1,000 | 451 | 168 |
| Most sessions open at once | 98 | 1,248 |

## Cause

**Probable, not traced.** The first phase offers 100 keys a second. On one machine, 36c4681 completes about 125 and protocol version 5 about 47, so the first phase builds a backlog. A leader on saturated processors is impaired and hands over, and in the first run no leader kept its quorum. The audit's client still reached no leader then, so the operators had probably not yet received those outcomes. That cluster was not kept, so nobody saw them catch up.

## Open

At 7c54c4f3, [an idle pool costs less than half as much](../idle-pool.md#result), and three shortened runs started within 30 s, issued every key and had no violation. They completed about 110 keys a second, so the third phase still misses its target.

At f26a017c, the cluster of `large-pool-idle` had a p99 of 109 ms, and then issued 421,000 keys an hour with 512 outstanding. Each key took 169 ms on operators, against 51 with 300. In one profile, first-time pair keys were 31% of the operators' time, and Go's scheduler and its monitor 11%. The target allows about 95 ms on all nodes, so removing both would not reach it. Computing all 9 million pair keys in advance would remove the first, and give about a quarter more keys by that profile. We did not build it, because an operator learns its peers' exchange keys only from its sessions.

## Test

`scenarios/large-pool.json` and `scenarios/large-pool-idle.json` each need a whole machine. `TestKnownIssueNewLargePoolComputesPairKeysInEachSession` counts the largest single cost: even at the required rate, a member computes 14 of its 30 pair keys in each session of the last phase.

## Cost

None.

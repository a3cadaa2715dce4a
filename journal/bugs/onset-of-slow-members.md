# The onset of slow members builds a backlog

## Found by

`slow-machine`, whose p99 was 4.6 s, with a limit of 2.5 s.

## Symptom

30 of 300 operators become 700 ms late at 150 keys a second. In six runs on 32 cores, the next 5 s had 7,000 to 8,700 encrypted justifications, and 260 to 400 requests queued. With pads, the machine completes only about 170 keys a second, so that backlog lasted for 5 s or more. Tenants take turns, so nearly all of it delayed the largest one.

## Cause

1. **Pads came late.** After its first miss, a dealer orders for all 30 slow operators. Those orders are prefetches, which relays paced for a burst of the whole pool: one request of at most 512 pads at a time. A recipient that takes 700 ms per request needed 5 to 10 s for its 2,400. A dealer repeats a needed prefetch as an ordinary order only after 2 s.
2. **A probe follows.** The limit falls from about 90 to 53 during the encryptions. A probe then uses half of that for 1.5 s, and finds the new base.

## Fix

Relays pace prefetches only while those wait for more than a quarter of the pool.

We ran the production inventories, committers and relays of 300 operators in virtual time, with 25 cores, 135 ms per key, 10 ms per encryption and no admission. Its first row resembles the real runs.

| | encryptions in seconds 1 to 6 | largest backlog |
|---|---|---|
| Paced | 1,686; 1,607; 1,534; 1,374; 1,163; 764 | 433 |
| **Not paced** | 1,686; 1,367; 457; 464; 254; 137 | 183 |
| Also first batches of 6 pads instead of 3, which we removed | 1,686; 1,415; 149; 125; 247; 115 | 174 |

The fix has not run on real processes.

## Open

The first 2 s of encryptions remain, because dealers order nothing until they lack a pad. So does the probe.

## Test

`TestPrefetchesForFewOperatorsAreNotSpread` covers the first cause, and `TestKnownIssueOnsetOfSlowMembersBuildsABacklog` the second.

## Cost

A new pool computes its first quarter of pads at once.

## Later

The limit [no longer falls, and no probe starts,](../scenarios-after-speed.md#slow-machine) in the first 6 s. `TestLimitOutlastsABriefRiseOfTheCost` covers that.

# Whole-cluster simulation

Problem: tests with real processes reach few interleavings and cannot replay a failure.

Decision: run the production state machines on one thread, with every choice drawn from a seed. Each seed enables
a random subset of the fault kinds. About half of the faults start within 30 ms after a client request, because a
session is open only briefly. Half of the seeds use a Raft log of at most 8 KiB, to provoke state transfers.

The first version, measured for seeds 1 to 1,500, in under 85 s on 12 cores:

| Quantity | Value |
|---|---|
| Violations | 0 |
| Faults drawn | 31,642 |
| Messages | 16,819,767 |
| Linearizable reads | 126,233 |
| Keys, reshares | 14,377, 12,406 |
| Disputed sessions, aborted sessions | 5,069, 462 |
| Ejected cheaters | 340 |
| Verified shares | 53,927 |
| Longest convergence after the faults | 15.3 virtual seconds |

## Sensitivity

No violation says little until the checks are shown to fail. Twenty bugs were planted in the product, one at a time,
with `go build -overlay`. The table gives the first seed, from 1, that reports each. The first version had 300 seeds;
the current one had 300, and then up to 2,000 for four of its misses.

| planted bug | first version | current version |
|---|---|---|
| A replica starts without rejoining | 14 | 1 |
| A cold rejoin keeps its own log | 118 | 8 |
| A cold rejoin polls only reachable peers | missed | 5 |
| Raft writes are not synced | 3 | 1 |
| An append is acknowledged before its sync | missed | 6 |
| Any replica reads without a barrier | 3 | 1 |
| The leader reads without a barrier | 8 | 3 |
| A read does not wait for the applied index | 17 | 2 |
| A read uses an earlier ReadIndex response | 253 | 1 |
| Dealings are random, so a restart equivocates | 4 | 4 |
| A dealer qualifies without a justification (reported as a panic) | 2 | 1 |
| A poisoned share is not decrypted from the justification | 25 | 142 |
| Evidence never enters the outbox | missed | 14 |
| Evidence is not resent | missed | 204 |
| Evidence is not loaded after a restart | missed | 204 |
| Evidence is not synced | missed | 1,825 |
| An absent member does not check the key record | missed | 1,168 |
| Messages of an earlier boot are accepted | missed | missed |
| The log is compacted before the state is synced | missed | missed |
| A dispute has no abort timeout | missed | missed in 300 |

The last three fail `TestAcknowledgementOfEarlierBootIsDropped`, `TestRandomFaults` and
`TestTooManySilentMembersAbortTheSession`.

What changed between the versions:

- No check required an ejection, so all five evidence bugs passed. A cheater must now be ejected if an honest operator
  synced evidence against it, or if it qualified with an invalid share. That alone found two of the five in 300 seeds,
  because a cheater that continues is convicted in a later session. Half of the cheaters now stop after one cheat.
- Faults at random times rarely met an acknowledgement. Three faults now wait for an acknowledgement or an accusation.
  At first nothing triggered two of them; only the planted early acknowledgement, still missed, showed that.
- Reads now also follow each request and each acknowledgement. Before the acknowledgement faults worked, that version
  already found the earlier ReadIndex response at seed 1.
- One seed in eight has a committee of 7 with two colluding cheaters, and cheaters also send mutated messages.
- One planted bug made messages multiply without end, so a run now fails at a million messages.

Seeds 1 to 100,000 at 99bd933 had no violation: 2.05 million faults, 960,000 keys, 647,000 reshares and 34,000
ejections, in 14 core-hours. The slowest convergence after the last fault took 48 virtual seconds, of 90 allowed; in
seven of the ten blocks of 10,000 seeds it was under 15. The slow seeds were not analyzed.

Limits: the simulation has found no real bug. It replaces Pebble, where tests on real processes found
[two](disk-faults.md).

# Whole-cluster simulation

Problem: tests with real processes reach few interleavings and cannot replay a failure.

Decision: run the production state machines on one thread, with every choice drawn from a seed. Each seed enables
a random subset of the fault kinds. About half of the faults start within 30 ms after a client request, because a
session is open only briefly. Half of the seeds use a Raft log of at most 8 KiB, to provoke state transfers.

Measured for seeds 1 to 1,500, in under 85 s on 12 cores:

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

The Go tests take 3.6 s with `GOMAXPROCS=2`.

Limits: the simulation has found no product bug, and its sensitivity is not measured. Two checks are tested by
corrupting the recorded history, but no bug was inserted into the product. A committee of 4 has at most one
cheater, so collusion is not covered, and no check requires that a cheater is ejected.

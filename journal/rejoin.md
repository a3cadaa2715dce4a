# Rejoining with an old or empty disk

## Problem

Raft assumes that a replica remembers its votes and acknowledgements. A replica that returns with an old or empty disk can help elect a leader that lacks a committed key, and it cannot tell an old disk from an intact one. So every start is treated as a possible loss.

## The rule

A replica draws a boot nonce, and peers drop the messages of its earlier boots. It takes no part in Raft until one of these completes:

- **Warm.** The leader commits an entry for that boot, without the replica, which then copies the log through that entry.
- **Cold.** With fewer than three replicas running, it polls all four peers, adopts the most up-to-date log, and takes the highest term plus one. Three of the five disks must hold the cluster's history.

## Simpler rules

The model checker in `internal/replication` explores every interleaving within small bounds. `TestModelFailsWithoutEachClause` finds a counterexample for each simpler rule:

| option | states until the counterexample |
|---|---|
| stock Raft | 76,323 |
| a warm rejoin whose entry need not commit | 271,347 |
| a cold rejoin that skips one peer | 444,932 |
| that ignores a peer's restart during the poll | 2,104,384 |
| that keeps its own log | 36,458 |
| that does not increment the term | 19,145 |
| that counts empty disks | 155,327 |
| a state transfer that may discard any log | 1,141,263 |

The whole rule has no counterexample in six models of 170,951 to 2,279,321 states. Four of them have three replicas, and the two with five make some steps atomic, so this is evidence and not a proof. `TestRandomFaults` and the cluster simulation run the real code.

The model has no reads, and a model review found a gap there: a ReadIndex context was a counter that restarted at each boot, so a response to an earlier boot could confirm a new read. The context now includes the nonce (967943a).

## Cost

With fewer than three replicas running, all five must be reachable, or an administrator must name three intact disks. A cold rejoin also forces an election.

| event | time |
|---|---|
| leader's links close; virtual time, slowest seed | 105 ms, or 342 ms at an 80 ms round trip |
| leader goes silent; the same | 654 ms, or 887 ms |
| all five lose power; the same, at 80 ms | 1,343 ms |
| `referee-disks` on 12 shared cores: two old or empty disks at once, three times | no key lost; slowest create 3.4 s |
| `BenchmarkStateTransfer`: 512 MiB under write load, shared cores | 139 and 198 MiB/s, with a commit p99 of 122 and 28 ms |
| a wiped replica of a cluster with a million keys | 9.9 GB in 165 s |

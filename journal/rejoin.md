# Rejoining with an old or empty disk

## Problem

Raft assumes that a replica remembers its votes and acknowledgements. A replica that returns with an old or empty disk can help elect a leader that lacks a committed key, and it cannot tell an old disk from an intact one. So every start is treated as a possible loss.

## The rule

A replica draws a boot nonce, and peers drop the messages of its earlier boots. It takes no part in Raft until one of these completes:

- **Warm.** The leader commits an entry for that boot, without the replica, which then copies the log through that entry.
- **Cold.** With fewer than three replicas running, it polls all four peers, adopts the most up-to-date log, and takes the highest term plus one. Three of the five disks must hold the cluster's history.

## Simpler rules

The model checker in `internal/replica/replication` explores every interleaving within small bounds. `TestModelFailsWithoutEachClause` finds a counterexample for each simpler rule:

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

The model once shared no code with the replica. It now uses the real tally of a poll, and `TestModelIsSafe` also runs real replicas through 360 schedules of partitions and rollbacks. Each of eight planted defects in the rejoin code fails it.

The model has no reads, and a model review found a gap there: a ReadIndex context was a counter that restarted at each boot, so a response to an earlier boot could confirm a new read. The context now includes the nonce (967943a).

## Fences

With one replica down and two restarted, service waited for an administrator. The first guess was that a leader that kept running proves that nothing is missing. It does not: the other three may have been partitioned from it, committed, and lost two disks. The running pair sees the same messages in both cases.

| option | why not |
|---|---|
| A last message from a stopping replica | It misses crashes |
| A lease | Safety would depend on clocks, and a slow reboot outlasts it |
| Trusting a disk that has all that the leader saw it acknowledge | A copy from just before the partition has that too |

So a replica promises its peers to drop the Raft messages of those that are down. Two running replicas that hold this *fence* from the previous boot of each restarted one know that the other three formed no quorum. The promise binds until at most one peer can hold it, which takes one probe after the fenced replica returns. The price: if both holders stop before it returns, the other three wait for either of them, or for an administrator. A short silent partition therefore fences nobody.

A second model reviewed the rule against two old or empty disks, case by case, and found one counterexample, which a test reproduced. `recover --intact` withdraws a fence without its holders. If the two holders are only cut off, the three commit, all three stop, and one returns to the holders with a damaged disk, the stale fence admits it. The holders see the same messages as in the safe case, so only a lease would tell them apart. The first answer was a sentence in the manual, which enforces nothing.

Removing the withdrawal was not enough: a replica that restarts has forgotten its promise, and `--intact` then forms the same quorum. So the set of fenced replicas is synced before a probe promises it, and `--intact` refuses to name one of them while two peers are unreachable. With a fourth replica up, at most one witness remains. The set ignores who holds the fence, so it also refuses some safe recoveries. An earlier release ignores the stored set.

## State from a compromised peer

One snapshot message used to make a replica erase its state and load the sender's. Now two peers hash a snapshot at one index, and the copy is staged, checked against that digest, and must extend the local Merkle log. Three things then stalled in random runs:

- Only one replica held the state after two disks were lost. The log now keeps an entry until four replicas have applied it, up to 8 GiB: beyond that, full disks are the larger risk.
- Two holders without a leader stayed at different indices. The lower one now advances to the other's.
- A replica that had copied the state became its only holder, and had no log to serve. After a cold rejoin it now copies the log too.

Rebuilding tables from the records was not an option: they hold vault IDs and recovery data that records lack.

## Cost

With fewer than three replicas running and no fence, all five must be reachable, or an administrator must name three intact disks. A cold rejoin also forces an election.

| event | time |
|---|---|
| leader's links close; virtual time, slowest seed | 105 ms, or 342 ms at an 80 ms round trip |
| leader goes silent; the same | 654 ms, or 887 ms |
| all five lose power; the same, at 80 ms | 1,343 ms |
| `referee-disks` on 12 shared cores: two old or empty disks at once, three times | no key lost; slowest create 3.4 s |
| `BenchmarkStateTransfer`: 512 MiB under write load, shared cores | 139 and 198 MiB/s, with a commit p99 of 122 and 28 ms |
| a wiped replica of a cluster with a million keys | 9.9 GB in 165 s |

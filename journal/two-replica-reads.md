# Reads that need two replicas

**Problem.** One replica could [hide a verdict or a key](bugs/one-replica-decides-a-read.md), and
[delay events](bugs/one-slow-replica-delays-events.md). Of two replicas one is honest, and its read is linearizable.

## Verdicts

| option | result |
|---|---|
| Whole pages from all replicas | Five pages of up to 1 MB within a round's 5 s. A thin link would never finish one |
| The union of two pages | A liar can add a verdict that is newer than the honest page, and omit the one before it |
| Their common prefix, as for events | An empty page would hide everything, since a page of verdicts names no end |
| Equal lists of cursors, and the evidence from any one replica (chosen) | Needs no new field, so it works at 0.5.0. If a verdict commits during a round, two of the others agree, or the round repeats |

The referee now resolves the cursor, which removed the client's extra request for the branch.

## A missing vault

A found key costs nothing more. After "not found", the client asks all endpoints, and takes the first answer that two
give. If that is "found", it reads again, and counts a further "not found" as a failed verification. Concurrent
confirmations share one `GetKeys`. A first version had only that batch, and an existing test showed that another vault's
refusal then blocked it. So an undecided vault gets a request of its own.

Medians of 101 calls on loopback, in five alternating runs on a loaded machine:

| | before | after |
|---|---|---|
| `GetKey` of a missing vault | 2.7 to 2.8 ms | 7.0 to 7.5 ms |
| The same from 256 goroutines, per second | 35,000 to 41,000 | 14,000 to 22,000 |
| `ListVerdicts` without a verdict | 2.6 to 2.7 ms | 1.1 to 1.9 ms, since the nearest two answer |

A watch of verdicts now holds a long poll at every replica. A client with several endpoints that reaches only one can
neither list verdicts nor learn that a vault is missing.

## The source of events

Only the chosen option was built.

| option | result |
|---|---|
| Hedge a page after a fixed delay | On a thin link of the client, every page is transferred twice |
| Hedge after twice the last page's time | A liar that stays just ahead of the hedge raises that delay, and keeps the pages |
| Remember each replica's time per event for a minute, and take the best (chosen) | A slow replica gets one page a minute, and nothing is transferred twice |

One page could still trickle forever. So it moves once, after 3 s or twice the previous page's time. The second attempt
has no timeout, because at most one replica lies, and a slow transfer must complete. In virtual time, 200 events with
100 KB/s to the leader took 0.7 s instead of 3.4.

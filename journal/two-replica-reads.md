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

## Listings of keys

Only the chosen option was built.

| option | result |
|---|---|
| Whole pages from two replicas | Twice the bytes, at 13 KB per key |
| Two equal lists of vault IDs | They never agree while keys are created in that range |
| The union of two lists, with a read of each missing key | A liar invents IDs just after the cursor, and the listing never advances |
| Summaries first, and then a page that includes two of them (chosen) | An honest page always includes an honest summary that preceded it |

A summary has each key's vault ID and ledger index. A header asks for it, because 0.5.0 refuses an unknown field, and clients upgrade first. That release answers with whole keys, which serve as well.

## A key's generation

`GetKey` uses the batches of missing vaults, now with the ledger index as their result. A replica that has the same generation sends no key. For a cached key, the batch starts beside the read. A batch of more than four lookups asks two followers, and the others only after a failure, a difference or 100 ms.

Requiring the second replica would have brought back [a fixed bug](bugs/pending-chain-needs-two-endpoints.md): with two endpoints and one dead replica, no key could be read. So a found key is returned if only one endpoint accepts a connection. A liar can stall an honest replica, but that one still accepts connections. The first version looked at the links' state instead of dialing, and a test showed that the client's own reconnection then passed for a dead replica. Signatures and addresses need no current generation, and skip the confirmation.

31 operators and 400 keys on loopback, in four alternating runs on ten cores of a loaded machine:

| | before | after |
|---|---|---|
| `GetKey`, median of 101 | 2.5 to 2.8 ms | 5.1 to 6.8 ms |
| The same from 256 goroutines, per second | 14,000 to 24,000 | 8,700 to 15,000 |
| The replicas' processor time for the whole run, with its 30,720 reads | 1.5 to 2.1 s | 3.4 to 4.0 s |
| `ListKeys` with an empty cache | 0.50 to 1.12 s | 0.76 to 1.16 s |
| `ListKeys` again | 75 to 149 ms | 110 to 152 ms |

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

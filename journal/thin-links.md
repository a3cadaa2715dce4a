# Resends, hedges and timeouts on thin links

## Problem

Timers could not tell a lost message from one in transit, so a retry added to the queue that had made it late. With 1 Mbit/s per operator, 40 creates on real processes sent 582 MB instead of 42, and failed.

## The mechanism

A link keeps the order, and loses nothing while it is open. So a timeout sends a query of under 40 bytes, and the peer returns a receipt. The receipt follows the earlier copy on the way there, and the answer to it on the way back. Only the receipt of a query that followed the last copy allows another (`message.ResendGuard`). A faulty peer that withholds its receipt delays only its own copy, and a forged one gets it one copy per timeout, as before.

| option | result |
|---|---|
| The link's queue size | Was the only guard. It misses the kernel's and a proxy's buffers, and the way back |
| The kernel's unacknowledged bytes | Not built. It misses proxies and the way back, exists only on Linux, and no test in virtual time would run it |
| Resend only after a reconnection | Not built. Receivers drop messages on an open link: a witness during the lease wait or a disk failure, a member that lacks its epoch |
| The witness declines copies while another follower's bytes arrive | Not built. A compromised follower could then slow its witnesses to any rate above the floor |
| Query and receipt (kept) | Below |

The link layer does the same for requests that a timer repeats byte for byte (`transport/repetition.go`). A query frame follows each, and an equal request is dropped until its receipt arrives. Those callers needed no change. It does not serve pieces, session updates and Schnorr runs: their repetitions differ from the first copy, and a receipt for each of them would add a packet to every step of the main job.

A receipt says nothing about another node's link, so a hedge needs a second rule: **compare with a transfer that the suspect cannot slow.**

- A follower sends another's piece after twice the time of its own deliveries.
- The leader adds an ECDSA coordinator after twice the last duration of the fastest one. Reports of progress were rejected, because a compromised coordinator could then hold every signature for minutes. The price is that a leader's first slow signature still uses both.
- The leader gives every session of 8 s another runner only while no second replica is slow too.
- An ECDSA round continues while eleven signers make progress, of which one is honest.

## Every timer between nodes

| sender | what it repeats, or gives up | after | what keeps it from adding to the queue |
|---|---|---|---|
| Follower | A witness's piece | 100 ms to 1 s | Receipt; overdue rule for another follower's |
| Follower, idle | All other pieces of a small segment | 10 ms | Overdue rule; omitted on slow deliveries |
| Leader | A segment's proposal | 250 ms | Nothing: about 300 bytes, at most 64 pending |
| Leader | An assignment of entries, as a proposal | 0.6 to 2.4 s | Follows the measured duration. Beyond the cap, followers send the pieces again, once |
| Worker | Relayed pieces | Never | |
| Runner | Requests and dealings | 0.6 to 5 s | Receipt |
| Runner | Bodies to a member that is late with its acknowledgement | Grace period | Once per member, relative to the others' answers. The complaint window needs them |
| Runner | The session, by an abort | 4 to 60 s per round | Follows the measured delay. **A first burst has none** |
| Runner | The dealings, to another verifier | 150 ms to 20 s | Follows the lower quartile, and doubles. **A first burst has none** |
| Leader | A session, to another runner | 150 ms without a report; 1.2 to 8 s | Few at once; beyond 8 s only if no other replica is slow |
| Leader | A session, by another draw | 1.6 s of silence, beside an offline member | Only with spare operators. **In a larger pool, nothing** |
| Leader | A reshare's request for approvals | 500 ms | Link layer |
| Leader | A runner's approval | 0.6 to 5 s | Small, doubles |
| Replica | Unused dealings, to a member | 1 s to 1 minute | Link layer; one request per member |
| Replica, worker | Unused dealings, to two other replicas or to its own | 2 s | Once, within a budget |
| Replica | Head requests | 500 ms | Link layer |
| Replica | Checkpoint signatures, queries for share receipts, probes for heartbeats, link attestations, possession challenges | 100 to 500 ms | Nothing: small, and one per peer or request |
| Replica | Raft's appends, and a rejoin's copies | Raft's probe | [Partial frames stop the timers](bugs/rejoin-livelock-on-slow-link.md) |
| Restoring replica | Requests for headers and pieces | 2 s | Link layer. The response to the first can be repeated once, since it follows its receipt |
| Relay of pads, dealer | The oldest request; orders, to all replicas | 1 s; 2 to 20 s | One request per recipient, within a window |
| Operator | Outcomes, retained records and audits, from another replica | 0.5 to 3 s | [Partial frames extend it, and batches shrink](bugs/operator-catch-up-stalls-on-slow-link.md) |
| Operator | A batch of outcomes, from a replica that awaits a receipt | That replica's query | One more replica, and none while a frame arrives |
| Operator | Lookups, statement queries, late headers | 250 ms to 1 s | Link layer |
| Operator, coordinator | Evidence | 0.25 to 8 s | Doubles, at most 16 at once. It is never dropped, because a complaint window depends on it |
| Operator | Setup offers and replies | 0.5 to 5 s | Link layer |
| Leader | A Schnorr assignment | 150 ms to 20 s | Follows the lower quartile. At the same coordinator, receipts |
| Leader | An ECDSA assignment | 3 s or more | Joins the run. Another coordinator only after twice the fastest duration |
| Coordinator | ECDSA join requests | 1 s | Link layer |
| Coordinator | An ECDSA round | 10 s; twice the eleventh answer | Progress of eleven signers, for up to 2 minutes |
| Link | Itself, by closing | 3 to 5 s | Any byte counts |
| Client | A request, to another replica | 250 ms | [Only if that answers a probe first](hedging.md) |

## Measurements

Real processes in a network namespace: 31 operators, five replicas and two coordinators, on 32 cores at a load average of 100 to 220. Each node of one role had a token bucket per direction, with a queue of 200 ms or 40 kB. A cell is the bytes of all packets, relative to the same cluster without a limit. The later runs deduct the idle traffic. Most cells are one run, and the rows come from several builds during the work. All listed runs completed, unless marked.

| role | Mbit/s | 40 creates | 4 reshares | 8 Schnorr signatures | 8 reads | ECDSA signature |
|---|---|---|---|---|---|---|
| None, in MB | | 38 | 8 | 1.7 | 0.7 | 69 |
| Operator | 20 | 1.11 | 1.03 | 1.08 | 1.08 | 1.00 |
| | 5 | 1.06, 1.07 | 1.03 | 1.08 | 0.96 | 2.01 first, 1.00 after slow ones |
| | 2 | 1.25 | | | | |
| | 1 | 1.93, 2.01, about 2.1, 4.28. Before: 14, failed | 1.14 to 1.49 | 1.06 to 1.28 | 1.01 | 2.02 first, in 33 s |
| Coordinator | 20 | 1.04 | 1.01 | 1.02 | 1.05 | 2.01 first, then 1.01, in 27 s. Before: none |
| | 5 | 1.03 | 1.00 | 1.36 | 0.95 | 4.09, in 222 s |
| | 1 | 1.04 | 1.00 | 3.70. Before: 10.4, failed | 0.92 | Not run: it needs 560 s |
| Replica | 20 | 1.10, 1.11 | 1.13, 1.26 | 1.10 | 0.98 | |
| | 5 | 1.41, 3.37 | 1.09, 1.20 | 1.23 | 1.10 | |
| | 1, before the link layer's part | Failed | Failed | 12.9, with the creates' audits | 2.15 | |
| Worker, one per replica | 5 | 1.09 | 1.03 | 1.16 | 1.05 | |
| | 1 | 2.02 | 3.02 | 1.19 | 1.16 | |
| Client, all on one link | 5 | 1.04 | 1.04 | 1.14 | 0.89 | |
| | 1 | 1.10 | 1.13 | 1.52 | 1.40 | |

So the target of 1.5 holds at 20 Mbit/s, except for a first slow signature, and [not everywhere below](bugs/burst-overloads-the-thinnest-links.md). Workers and clients were not run at 20 Mbit/s. ECDSA was run only for the roles that carry its parts.

## What failed

- Queries only to a follower's own witnesses, until the others were overdue: a follower that had lost the acknowledgements then waited 5 s. It now queries all witnesses for its first pending segment.
- Omitting the idle cluster's redundant pieces only after a delivery of over 50 ms: at 5 Mbit/s they still tripled the pieces' bytes in the model. They now wait until they are overdue too.

## A slow operator is not lost

Four of 36 operators had 128 kbit/s, while three keys were created and one was checked every few seconds. All 29 such rounds of two runs succeeded, and the four alternated between online and offline. With `repair.lost_after` at 10 minutes, none was recorded as lost in 75 s: an operator whose lookup times out sends no proof, and silence is no failure. With 15 s instead of the default of 24 hours, one was, most likely because it stayed offline for that long.

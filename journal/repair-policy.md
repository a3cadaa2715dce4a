# When and how fast keys are reshared

> **Superseded in part** by [sticky-committees](sticky-committees.md): a new committee for each reshare, and the margin for retirements. [Spare capacity](#spare-capacity) replaces the limit of four.

## Problem

If a tenth of the operators leave each year, nearly a fifth of three-year-old keys fall below 21 holders. Resharing fixes that, but each reshare costs as much storage as a key, competes with clients, and is a new draw for faulty operators.

## The margin

A simulation of the rule alone: 300 operators, 3,000 keys, 30 random departures and admissions a year, immediate repair, no failure domains. Years 11 to 20, two seeds.

| reshare below | reshares per key and year | most keys moved by one departure | keys below 21 if 30 more operators disappear at once |
|---|---|---|---|
| 31 (every departure) | 3.12, 3.08 | 12.9% | 0.002%, 0.003% |
| 29 | 1.00, 1.01 | 4.6% | 0.04%, 0.03% |
| 28 | 0.74, 0.72 | 4.0% | 0.10%, 0.11% |
| **26** | 0.48, 0.48 | 2.6% | 0.88%, 0.80% |
| 24 | 0.35, 0.35 | 2.3% | 5.0%, 4.5% |
| 22 | 0.25, 0.26 | 2.0% | 17%, 17% |

Below 26 the saving is small and the risk grows sixfold in two steps. 28 is defensible too. The default stays at 26 because operators that disappear together usually return with their key files, and every reshare is stored forever.

## Repair beside live requests

The first design gave repairs a lower priority in the admission queue and a rate of 100 a second. The guess was that priority protects clients. It only orders the queue: repairs still fill the admission limit, which aims at 200 ms of queueing.

300 operators on 12 cores of a machine with a load average near 200; 5,000 keys to move; 4 creates a second, 24 per measurement. The limit was switched inside one running cluster, in three alternating rounds.

| repairs at a time | median create, ms | 95th percentile, ms | reshares a second |
|---|---|---|---|
| 0 | 59 (still draining), 40, 25 | 314, 53, 31 | 4, 0, 0 |
| 1 | 49, 36, 38 | 62, 53, 51 | 18, 19, 18 |
| 2 | 53, 42, 40 | 72, 63, 64 | 26, 32, 29 |
| **4** | 78, 47, 58 | 112, 74, 89 | 38, 44, 41 |
| 128, as in e662fbe | 283, 234, 201 | 410, 498, 348 | 53, 72, 85 |

Four keeps about 60% of the rate for a tenth of the added delay, and is less sensitive than two to repairs that wait for a timeout. The limit applies only for 5 s after a client's request, and not to keys with 22 or fewer live holders. The finished code measured medians of 83, 65 and 442 ms, against 25 ms afterwards, under the same outside load; the cause of the third was not isolated. A second run, at a load average of 100, gave 60, 60 and 54 ms against 33 ms. In both all 300 operators rotated with 3,000 keys, and every old secret was erased after 57 and 59 s.

## Spare capacity

Four at a time gave 6 reshares a second at an 80 ms round trip, because 4,000 creates an hour never leave a gap of 5 s. The target became 80% of a closed loop of reshares, with the creates' p99 within 1.5 times.

The first candidate limited the running repairs, and moved that limit toward a utilization. It could also pause them for up to 150 ms while a create ran. 300 operators on 32 quiet cores, 12 retiring at a time, two creates a second, one departure per row. The rates include the limit's rise. A closed loop of reshares gave 190 a second, or 120 at 80 ms.

| round trip | utilization | pause | reshares a second | median and slowest create, ms |
|---|---|---|---|---|
| None | No repair | | | 29 to 32; 32 to 35 |
| | 50% | Yes | 97 | 67; 124 |
| | 75% | No | 127 | 97; 167 |
| | 75% | Yes | 155 | 119; 318 |
| | 88% | No | 161 | 138; 309 |
| | 88% | Yes | 219 | 374; 595 |
| | Only the admission limit | No | 228 | 417; 615 |
| 80 ms | No repair | | | 635; 642 |
| | 75% | No | 105 | 857; 1,065 |
| | 88% | No | 184 | 1,426; 2,044 |

- **No setting reaches 1.5 times on loopback.** An idle create spreads over all cores, and takes twice as long at half load. Only a priority inside every node could change that.
- **The pause gained nothing,** and was removed. Running repairs continue, and the limit rises to make up for it.
- **A class with a short target,** the [earlier plan](admission-controller.md), was not built. A permit now includes the certification, and classes share one limit, which a short target would lower for creates too.

The chosen pacer sets a rate instead, and spaces the starts evenly. It needs no distance, and repairs do not move in waves. It is not measured alone: [the results](../docs/scaling.md#repair-beside-clients) include the changes below, and cheaper reshares.

| change | gain alone |
|---|---|
| The rate also rises while reshares take at most 1.15 times their shortest time. On separate machines, replicas were 60 to 80% busy with fixed costs at 40 to 150 keys a second | In the scheduler's model with every report at 100%: 85 to 88% of the cores, instead of four at a time. With 1.25 the rate overshot, and the creates' p99 rose 1.6 times instead of 1.4 |
| A create or a signature ends the interval of Raft batches and segments, if reshares have lengthened it | In virtual time beside 200 reshares a second: at most 30 ms instead of 55 to 115, against 20 when idle |
| A follower passes such a create to the leader at once | In the same test through a follower: 25 ms in the median, instead of 30 |
| The requests for confirmations are spread over their sweep, instead of one burst a second | Not measured |
| The leader reads a key's rows and record outside its event loop | 8 of 117 µs per key remain on the loop |

Sessions that share all cores behave like one server with processor sharing, whose slowdown at a utilization u is 1 / (1 - u). That is 2 at half load and 4.2 at 76%, as measured, and 1.5 would need a third of the cores. A runner that holds back every round of its reshares during a create was not built: members would still derive and confirm their shares meanwhile, and each round's timeout would have to stop too.

### On separate machines

A [fleet of two-core machines](where-the-time-goes.md#failures-and-repair) repaired 115 keys a second, although it created 360 to 516. Its replicas reported 62 to 90% at every rate from 40 reshares a second, and 84 to 88% while creates saturated them. The pool had idle cores. There were two causes.

| change | gain alone |
|---|---|
| The goal of 76% applies to the median operator, and the busiest role may reach 94%. | In the scheduler's model, with replicas whose fixed cost is 70%: 93 to 98% of the rate without clients, instead of 32 to 41%. The creates' p99 rises from 0.6-0.8 to 1.0-1.3 s |
| A request for a confirmation waits for up to 400 ms for others to the same operator, and a response for 10 ms | The leader exchanged 62 messages per reshare with the members, nearly each in its own packet. At the fleet's 60 µs per packet, that is 3.7 ms, against 2.1 ms for a whole create. With 300 operators at 360 a second, they need 4 packets (computed) |

- On one machine, the median operator reports less than the busiest of the replicas did. Both changes together gave 204 to 225 reshares a second there, instead of 183 to 199, and a median create of 99 to 145 ms, instead of 65 to 101 (three alternating runs). At 80 ms, they gave 144 to 147 instead of 134 to 141, and the slowest create took 1.56 to 1.64 times its value without a repair, instead of 1.46 to 1.59. A lower goal was not chosen, because one run had only 82% of the closed loop's rate.
- The first guess was that only the pacer was at fault. But in the last seconds of that run the pacing had ended, and the admission limit fell from 216 to 82, where creates had kept about 200.
- A pacer that follows only the pool would be simpler. It would leave replicas with embedded workers at the admission goal, where every create takes 660 ms.
- The leader still verifies each reshare's 21 confirmations twice, in 0.5 and 0.4 ms, and each follower once. So a reshare remains dearer for a replica than a create.

### Offline members

A reshare keeps an offline member, which can sign no new pads. Once the dealers' stock is spent, each encrypts its share verifiably. With 5 of 100 operators offline, 390 reshares took 12.7 s instead of 6.4, 140 ms more CPU time each, and 33 KB instead of 11 (one run each, on a shared machine). A missing dealer needs no justification.

| option | outcome |
|---|---|
| Replace the offline member | Rejected. Whoever can make operators offline would choose [committees](sticky-committees.md) |
| Give it no share | Rejected. Every honest member must be able to derive its share from the ledger |
| **Repair such keys last, if they have the margin** | Chosen. After an outage that ends within the repair, they take the fast path. A longer one gains nothing |

## Rotation as a source of draws

A review reshared one key ten times in 20 s by rotating one operator. Faulty operators can repeat that until a committee has none of them, or 11, who can then block every later reshare. Computed from the hypergeometric distribution:

| fraction of keys that end with 11 or more | 15 faulty of 300 | 30 | 60 |
|---|---|---|---|
| One draw | 2.4e-9 | 3.5e-5 | 0.025 |
| Unlimited draws, as in b646027 | 1.3e-8 | 1.1e-3 | 0.98 |
| 3 at once, then one per 30 days: 40 in three years | 1.3e-8 | 8.0e-4 | 0.64 |
| **3 at once, then one per 90 days: 16** | 1.2e-8 | 4.4e-4 | 0.34 |

The limit also bounds the storage that rotations add. It does not apply to an epoch number that most of the pool has passed. Without that exception, a joint rotation that takes some minutes would use up a key's draws and leave the last operators' secrets alive for 90 days. Its price: each joint rotation gives every faulty operator one more rotation to time as it likes.

Rejected on paper:

- **Keep the committee, and fill only its vacant seats.** Faulty operators never leave and honest ones do, so seats only ever change in their favor. With 30 faulty operators their expected fraction of a committee grows from 10% to 19% in ten years, which is worse than unlimited draws.
- **A budget per operator.** 60 operators with 16 rotations each still get about 100 draws per key.

## Bugs that tests on real processes found

- With 6 of 31 operators lost, every fresh committee contained the same 6, and repair never ended: 24 reshares of one key in 30 s. A key is now listed only if any draw gives it more live holders.
- An operator that restored an old key file failed a possession check and became lost. Keys were moved off replaced epochs only for live holders, so it stayed lost. `TestSamplingFindsAnOperatorThatLostItsShares` timed out after 120 s, and now takes 7 s.
- Found by reading: sampling searched 65,536 sessions from a random ledger index, so after k rotations of a large ledger only one sample in k + 1 found a current key. It now seeks a random vault hash.

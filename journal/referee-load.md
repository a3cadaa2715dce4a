# Spreading the referee leader's load

> **Superseded in part** by [two-verifiers](two-verifiers.md), [certified-records](certified-records.md): verification by one follower, and abbreviated outcomes.

## Problem

On five 2-core referee machines, 3, 6 and 12 eight-core pool machines gave 697,000, 894,000 and 770,000 keys an hour. The leader used 99% of its CPU, and each follower 25%. The leader's profile at ff83456: certificate verification and the offset 31%, API handlers 9%, applying records 7%, and most of the rest sockets and the scheduler.

## Changes, each by itself

Each row is e2e1fef with one change reverted by editing a constant. The load is 150 Ed25519 creates a second, open loop, with 300 operators on 12 cores of a machine at a load average of 100 to 160. Values are CPU ms per key from `/proc` over 10 s, in three alternating rounds. The operators' CPU per key varied from 25 to 37 ms between runs, so differences below 20% are noise.

| variant | leader | one follower | all five |
|---|---|---|---|
| all changes | 2.8, 3.3, 4.2 | 2.2, 2.6, 2.7 | 11.5, 13.7, 15.0 |
| none of them | 6.4, 6.9, 7.0 | 1.6, 1.7, 2.0 | 13.0, 13.6, 14.7 |
| the leader verifies certificates (reverts b93586d) | 5.3, 5.3, 5.4 | 1.6, 1.7, 1.7 | 11.7, 11.9, 12.3 |
| no 10 ms between Raft batches (e704850) | 3.9, 4.5, 5.0 | 2.5, 3.1, 3.1 | 13.8, 16.7, 17.3 |
| the leader serves creates (9270d9b) | 3.1, 3.1, 4.0 | 1.9, 1.9, 2.4 | 10.6, 10.7, 13.5 |
| the leader serves a fifth of the outcome streams (5757c58) | 2.3, 3.7, 4.0 | 1.8, 2.4, 2.6 | 9.7, 13.5, 14.0 |
| whole outcomes (48b7b8e) | 3.0, 3.3, 3.4 | 2.2, 2.5, 2.6 | 11.7, 13.3, 13.7 |
| outcomes every 200 ms instead of 500 (3068952) | 3.5, 3.6, 3.7 | 2.6, 2.7, 2.8 | 14.0, 14.3, 14.9 |
| not adopted: 25 ms between Raft batches | 2.3, 3.1, 3.4 | 2.3, 2.4, 2.4 | 11.3, 12.7, 13.1 |
| not adopted: GOGC=400 | 2.7, 2.7, 4.0 | 2.1, 2.4, 2.8 | 11.1, 12.3, 15.1 |

The leader's cost halved. Only delegated verification and Raft batching rise above the noise, and at this rate the total did not fall.

- **Relayed creates** lowered the ratio of leader to follower from 1.63-1.66 to 1.26-1.56, and probably raise the total.
- **Abbreviated outcomes** were expected to be the followers' largest saving, because they cut 390 KB per key to 7 KB. On loopback that guess was wrong. They are kept for the bandwidth. Building them from memory instead of the store (8217464) took them from 5.5% to 3.0% of the profile.
- **25 ms batches** would add 15 ms to each key under load.
- **GOGC=400** once gave 2,363,400 against 2,181,240 keys an hour, with 1.5 GB of referee RSS. Here it raised the five replicas' RSS from 0.97 to 1.64 GB.
- **Value separation** was already on. Flushes and compactions are about 5% of the profile.

Not built: the coordinator could send its certificate straight to a follower. That saves the leader two messages, but a dead follower would then look like a stalled coordinator. As built, the leader keeps the certificate and verifies it after 250 ms.

## Packets

With these changes (ca8b7e5, which also had the vector arithmetic that was later removed), 3 and 12 pool machines gave 1,348,200 and 2,568,600 keys an hour: 1.9 times, where the target is 3. The leader's machine was 93% busy, half of it in the kernel and the network tunnel.

- The relaying follower now proves the draw (87c695e), which was 13% of the leader's profile there.
- From 150 keys a second on, key requests, verification messages and releases wait for the next message to the same peer (384c7ca). `bench --operators 60 --concurrency 192`, at about 260 keys a second:

| | socket writes per key, leader | follower | leader CPU ms per key |
|---|---|---|---|
| at once | 4.7, 4.8, 5.0 | 1.5 | 1.53, 1.53, 1.62 |
| deferred | 3.8, 3.9, 3.9 | 1.0 | 1.18, 1.28, 1.34 |

At 99bd933, three alternating runs gave 1.44-1.64, 2.48-2.69 and 3.19-3.53 million keys an hour on 3, 6 and 12 pool machines, without a dispute ([scaling.md](../docs/scaling.md)). The bottleneck has moved to the followers, which are 3-21% idle while the leader is 22-34% idle. The ratio stayed near 2, because the operators became faster too: 3 times 1.6 million would leave each 2-core referee 1.5 ms per key, kernel and tunnel included, and a follower takes about 2.0.

## What remains

At saturation on 32 quiet Zen 3 cores, the five replicas took 11.0 ms per key at ff83456 and 8.2 at d0b3aa6 (best of three each, 192 concurrent creates), and 6.6 at 2a551dc (256 concurrent creates, in a later run). The target of 5 ms is missed. Apart from verification (18 to 28%), the profile is flat: socket I/O 11%, store reads 9%, the API 8%, the scheduler 8%, write-ahead logs 5%. The leader also still receives 1,000 heartbeats a second.

## Memory

A follower's peak RSS grew from about 460 MB at 100,000 keys to about 590 MB at a million. The suspects were open blob files and the block cache. A synthetic load with the ledger's row sizes and three missing-row lookups per key showed that it is the cache, which without cgo is on the Go heap:

| cache, memtable | live heap at 100,000 keys | at 1,000,000 | CPU |
|---|---|---|---|
| 256 MiB, 32 MiB | 75 MB | 209 MB | 177 s |
| 96 MiB, 32 MiB (chosen) | 74 MB | 107 MB | 168 s |
| 64 MiB, 16 MiB | 39 MB | 74 MB | 193 s |

With real keys and the smaller cache (95ced74, 2-core referees), peak RSS at saturation grew 1.21 times on followers and 1.20 times on the leader; before, it grew 1.3 and 1.46 times. Latencies measured 5 s after the fill were 1.26 to 1.5 times those at 100,000 keys. Restarted and compared alternately, the same stores showed no difference. Pending compaction is the likely cause, since a store shrank from 13.1 to 9.4 GiB in between, but machine drift over the 30 minutes of the fill was not excluded.

## Bugs on the way

- The 500 ms interval made an end-to-end test fail, and exposed a wrong answer. After a restore from a stale backup, a repeated reshare has the session ID of the lost one, and an operator exported the lost share until the new outcome arrived. An export now checks the share against the record (45f099c).
- A model review found that a follower that was behind relayed a revoked tenant's create, and that a create which joined another on a deposed leader could return a superseded generation. The leader now checks the tenant's key, and a request that opens no session waits for a read barrier (5b42260).

## After two verifiers and certification

Protocol version 3 halved the rate of five 2-core replicas: 402 and 496 Ed25519 keys a second, against bc3c82c's 1,022 on the same twelve pool machines. Every figure below is one 10 s run, on virtual machines with up to 17% steal time, so differences below 20% are noise.

| change | keys a second | CPU ms per key: leader | follower |
|---|---|---|---|
| none (e6c555c) | 402, 496 | 2.5, 1.9 | 3.2, 2.7 |
| hints in certificates (77be47a, 08f47ef), a cache of subtree hashes, a reused encoding buffer, longer Raft batches | 536, 617 | 1.8, 1.7 | 2.1, 1.9 |
| the same with 10 ms batches (kept) | 625, and later 499 | 1.6, 1.9 | 2.0, 2.3 |
| the second row without coalescing | 579 | 1.8 | 1.9 |
| the second row with all creates at the leader | 614 | 1.8 | 1.7 |
| the second row with one verification per core, and a spare thread for I/O | 564 | 1.9 | 2.1 |

- **Hints** took square roots from 18% of the replicas' profile to 2%. They cost a secp256k1 coordinator 10% of its time. Hash reads (3%) and buffer growth (3% to 2%) are visible only in profiles.
- **Longer batches** (9a190a7, up to 40 ms) were expected to amortize certification. That guess was wrong, and be0abc9 removed them.
- **Coalescing** stays: without it the leader received 27% more packets at a lower rate.
- **The relay** no longer raises the rate, because the followers are the bottleneck. It stays because it [saves a round trip](wide-area.md) across sites.

**Roofline.** By the profile, a key needs two multiscalar checks of 155 points (2.4 ms), five verifications of its draw (0.7), twelve of replicas' signatures (0.6) and four VRF proofs (0.5): 4.2 ms. Five 2-core machines leave about 6 cores to the replicas, after the kernel and the tunnel. That allows about 1,400 keys a second without any storage or API, which is three times the rate of three pool machines (357 to 411). With two verifiers, that ratio needs larger replicas. We measured 1.4.

Not built: one multiscalar check for 25 sessions would save about a tenth (computed). Each member also receives 3 KB of other members' signatures, only to hash the entry; removing that needs another leaf format.

### Eight cores

Three and twelve pool machines gave 411 and 966 keys a second, and at 966 every machine was about half idle. The leader's event loop was 99% busy, a third of it in signatures and draw proofs. df528e2 verifies those on other cores while Raft replicates, into a cache that Apply consults: 1,200 keys a second, or 2.9 times. Pooling larger send buffers (1976769) gave 1,193, at 2.1 instead of 2.4 ms on the leader.

The loop is still the limit, at 0.8 ms per key: store reads 17%, encoding 15%, and no other large part.

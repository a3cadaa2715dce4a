# What a key costs the replicas

## Problem

Once [workers](workers.md) run and verify the sessions, the five replicas' own work per key limits the rate. For 1,000 keys a second on two cores, the busiest replica may take 1.6 ms per key, and 0.8 ms of that on its event loop. Real sessions fill one machine at a fraction of that rate, where fixed costs hide the cost per key. So [`bench-replicas`](../docs/testing.md#the-replicas-limit) replaces only the workers' arithmetic with precomputed drafts.

The first run, with ten faulty members, took 2.6 ms per key on a follower and 1.75 on the leader. **The followers were the limit, and a third of their time went to the outcome streams.** We had expected the leader's event loop and the draw.

## What each replica does for a key

With ten faulty members, the record has 14 KB. A unanimous one has half of that. The times are the best of seven on a shared Xeon core, except those marked as estimates.

| work on a follower | count | ms |
|---|---|---|
| Verifying the draw, or proving it as the relay | 1 | 0.16 |
| The offset: a VRF proof, a multiplication and a signature, on two of five replicas | 0.4 | 0.09 |
| Verifying the two replicas' signatures | 1.8 | 0.05 |
| The draw, with 300 operators; with 3,000 | 1 | 0.03; 0.07 |
| Encoding the segment, of which most is SHA-256 of seven times the record | 14 KB | 0.15 |
| Hashing the record and the descriptor | 40 KB | 0.03 |
| Sending: outcomes 110 KB, pieces 26 KB, the rest 5 KB; receiving 23 KB | 165 KB | 0.12 (estimate); 0.37 between our VMs |
| Writing two logs and two blob files | 68 KB | 0.07 (estimate) |
| A quarter of an API call | 0.25 | 0.04 (estimate) |
| **Roofline** | | **0.74; 1.0 between our VMs** |

The leader sends no outcomes and no pieces, but 66 KB of Raft and assignments. It also signs the descriptor and the runner's approval, and checks the record before proposing it. A follower handles 8 messages per key and makes 560 allocations, and the leader 14 and 620. Syncs are per batch: two on each replica.

## Result

Each replica had two virtual EPYC cores of its own, beside 300 operators on one machine. One run of 9 s each, at 4925d26f. "Without" switches off the changes of the next section that existed then.

| | keys a second | CPU ms per key: leader; busiest follower | on the loop |
|---|---|---|---|
| Ten faulty members, without the changes | 713 | 1.94; 2.59 | 0.60; 0.68 |
| Ten faulty members, 512 outstanding | 923 | 1.89; 1.92 | 0.52; 0.37 |
| Ten faulty members, 1,000 offered | 988 | 1.65; 1.69 | 0.46; 0.30 |
| Unanimous, 512 outstanding | 1,374 | 1.23; 1.21 | 0.38; 0.25 |

At 20 keys a second, a create without its session took 15.8 ms at the median, and 23.6 ms without the changes.

**The loop meets its target. The total meets it for unanimous keys, and misses it with faulty members.** It is 2.3 times the roofline, whose timings are those of one thread with a warm cache. Copying memory is 13% of the profile: by our reading of the code, a follower copies a record about 45 times.

## Each change

Each was switched off alone, at 500 keys a second with 100 operators, on a shared machine at a load average near 100. One run of 6 s each. Four runs with all changes took 1.88 to 2.26 ms on the mean follower, so only the counts and the last row are significant.

| without | CPU ms per key | a count that it changes |
|---|---|---|
| A write-through cache of recent and absent rows | 2.03 | |
| Decoding, hashing, drawing and reading before the commit | 2.03 | 0.67 ms on the loop, against 0.41 to 0.54 |
| One encoding of each full claim | 2.28 | 692 KB allocated, against 392 |
| Abbreviated claims | 2.05 | 220 KB sent, against 180 |
| The runner's hints, in place of 21 square roots on each follower | 2.22 | |
| Send buffers from pools by size | 2.48 | 1,348 KB allocated, against 416 |
| Segments encoded in stripes | 2.25 | 436 KB allocated, against 382 |
| All of these | 3.12 | 2,284 KB allocated |

Stripes are 8 to 23% slower than whole pieces in `BenchmarkEncode`, whose memory stays in the cache, and took 16% less in one pair of profiles of a loaded replica. So their gain in time is not established.

Three changes, measured only together, shorten an unloaded key: one sync per commit instead of two, a burst of four Raft batches without the 10 ms between them, and followers that divide the witnesses when idle too. A busy cluster's segments are 50 ms apart instead of 25, because each costs the witnesses and the replicas about 25 ms of CPU time. A reshare's confirmations are verified in one batch, and before their commit.

**Why one sync suffices** ([since reverted](bugs/damaged-wal-end-passes-as-old-disk.md#removed-for-replicas-and-restored))**.** The second sync [kept a damaged log from passing as an old disk](bugs/damaged-wal-end-passes-as-old-disk.md), which mattered to `recover --intact`. That option is gone. A replica treats its disk as old after every start, and the witnesses detect three old disks. Operators keep both syncs.

**Precomputation changes no result.** Apply uses a precomputed draw only for the same pool object, a digest only for the same session, and a batch's verdict only for the same signatures.

## On separate machines

With five two-core replicas, 40 workers and real sessions (ae27c15d), ten flooding members allowed 350 keys a second, and `worst-delay` 110 to 240. The replica's process took 2.6 and 6.2 ms per key, and the kernel and the tunnel another half core. The machines lost a median of 8 to 12% of their time to other guests, and up to 49%.

Both workloads use about the same CPU time per second, so most of it is fixed. From the timers and a local count, a saturated follower handles these messages a second:

| messages | before | while the leader is saturated |
|---|---|---|
| Witnesses' acknowledgements and pieces | 1,580 | 790 |
| States for its eight workers | 800 | 160 |
| Raft | 600 | 330 |
| Witnessed prefixes and checkpoint signatures | 320 | 160 |
| Outcome batches and their audits | 500 | 500 |
| Audits of unused dealings, under `worst-delay` | 320 | 320 |

So a leader that its own work saturates now sends a Raft batch every 30 ms and a segment every 100 ms. That adds about 45 ms to a key, only at saturation. **The right column is computed, and the gain was not measured on separate machines.**

## Wrong guesses

- **That the draw matters.** It is linear in the pool, but takes 0.06 ms with 3,000 operators. It now runs outside the loop, and its rule is unchanged.
- **That the row cache would be the largest gain.** Most reads came from outcome streams that had overrun their lists, and a cache of rows does not stop them from decoding and encoding each record again.
- **That longer lists of recent outcomes were free.** Each element referred to its record, which would have held over a gigabyte with 3,000 operators. One bounded cache now owns the claims.
- **That faster commits change no behavior.** The burst exposed two races. A replica dropped an operator's second request for retained records, and the leader refused the callers of a running session after an ejection.

## Not built

Workers have [since taken over](replica-traffic.md) the outcomes and the witnesses' traffic, which supersedes the first four rows.

| option | gain per key on a follower (computed) | why not |
|---|---|---|
| A leaf that hashes a key's proofs separately, so that a member gets 3 KB instead of 12 | 46 of 150 KB | Every checker needs the new leaf. The ten recipients need their receipts anyway |
| Workers relay the outcomes | 110 of 150 KB | The next step on separate machines. Operators need a second path, beside the audited stream |
| Only one follower encodes each segment, and the others count acknowledgements | 0.11 ms | It changes which follower may sign an entry, which the witness model checks |
| Witnesses acknowledge to two replicas, from which the others adopt | 60% of the acknowledgements | A slow one of the two stalls every key until a resend |
| Two replicas attest to the draw, in place of five verifications | 0.1 ms | Two compromised replicas could then commit a ledger that does not replay |
| Half-aggregated signatures | 2.3 of 14 KB | Evidence needs the single signatures |

# The copies of a key record on the replicas

## Problem

Two-core replicas limit [the fleet](where-the-time-goes.md) to about 640 keys a second, at 1.63 ms per key on the leader and 1.35 to 1.65 on a follower. The target of 1,000 needs about 1.1. A disputed key's record has 14 KB. The leader sent it four times, and each replica wrote it four times, and decoded it three to four times.

The profile is flat. On the fleet's leader, the largest parts were checking a result (12%), verifying the draw (8%), allocating (8%) and writing blob files (7%). So this is a list of small changes.

## Method

`bench-replicas --disputed --pin --workers 10 --concurrency 1500 --creates-per-second 1000` ran on 22 cores of a shared machine. Runs there differ by more than most single changes. The four followers of one run agree within 2%, though. So we also gave followers of the same run different builds, and read single changes from their profiles.

## Result

One commit with and without all changes, alternately, for 10 s after 12 s:

| | without | with |
|---|---|---|
| The busiest follower, CPU ms per key | 1.30; 1.31; 1.22 | 1.08; 1.10; 1.12 |
| The leader | 1.21; 1.20; 1.13 | 0.98; 0.97; 0.99 |
| The leader's event loop | 0.41; 0.40; 0.39 | 0.33; 0.32; 0.33 |
| KB that the leader sends per key; that a follower receives | 65; 24 | 41; 17 |
| KB that a follower allocates | 323 | 183 |
| Peak resident set, MB | 644 to 693 | 741 to 837 |

So a follower gains 8 to 17%, and the leader 12 to 19%. One more pair is omitted, because the machine's disk filled during it.

Shortened runs of `peak-worst-delay` show no consistent effect on an unloaded key, but cannot exclude 3 ms:

| median; slowest, ms | without | with |
|---|---|---|
| 62 keys at 4,000 an hour, twice | 307; 352 and 309; 334 | 310; 341 and 312; 352 |
| 130 keys at 4 a second | 310; 415 | 308; 425, and 311; 1,072 with huge pages disabled |

## Each change

The gains are the differences of the named functions in pairs of profiles with about 20,000 keys each, in µs per key. Differences below 10 µs are near their noise.

| change | measured in | gain |
|---|---|---|
| Raft omits the record for its signers | The leader's encoding and writing of messages | 30 to 33, and 24 KB. A follower pays 7 to insert its copy |
| A fast log keeps no applied entries | Flushes, compactions and blob writes | 27 to 35 |
| Tables are written in pieces of 256 KiB | Blob writes | 16 |
| The ledger keeps a second of records decoded | Decoding | 13, and 100 KB of allocations |
| A follower verifies a batch's signatures together, and not its own | Signatures | 22 to 26 |
| The leader checks results together | Signatures | 23 |
| The leader reuses its check's digest, and hashes the encoding that it has | The leader's precomputation, without signatures | About 15 |
| No lookup of the earlier vault hash in a ledger that never had one | Pebble's reads | 15 |
| A batch passes each small row once, in key order | Pebble's commits | 5, and none in another pair |
| A request's stack grows once | Copies of stacks | 8 |
| A pooled queue of 4 MiB for a segment's outcomes | Allocations | About 40 KB. Its time is within the noise |
| Huge pages | The whole process, two followers with and two without in one run | 55; 75; and 30 with one follower each |

### Raft omits the record for its signers

The runner's and the verifier's replicas have built the record, and on average 1.75 of them are followers. Each keeps its encoding by its own signature. The leader sends them the entry with an empty key record, and they insert theirs before Raft sees the message. Logs and stores are unchanged, so the previous release reads them.

- **Why the copy is the right one.** The leader proposes a key only after it has verified both signatures, which cover the record's hash. A CRC guards against a fault of the local copy. A compromised leader gains nothing, because it can already send followers different entries.
- **The fallback is Raft's.** A follower without the copy truncates the message. The leader abbreviates only an entry's first message to each follower, so the retransmission is whole. [The earlier estimate](replica-traffic.md#what-remains) had assumed a fallback of its own.
- The testbed's compromised leader still forks and starves such entries, because an abbreviation is a valid command.

### The log is written about once

Every replica kept 64 MiB of applied entries for a peer with an older disk, so each entry outlived its memtable. At 1,000 keys a second those last 4.5 s, and help nobody. Above 1 MiB a second, the log now keeps only what a peer lacks, which is about half a second. With a memtable of 32 MiB instead of 16, we compute that a fifth of the entries reach a blob file. A peer that is down or behind keeps the log [as before](log-retention.md).

Pebble wrote each blob of 14 KB in two system calls. A script that writes 64 MB to ext4 took 0.85 to 0.93 ms per MB that way, 0.27 to 0.30 in pieces of 64 KiB, and 0.20 in pieces of 256 KiB. Its sync and deletion also took a third of the time.

### Huge pages

A replica's work is mostly on cold memory, and a TLB miss is dear in a virtual machine. With the kernel's setting `madvise`, a Go heap gets no huge pages. The runtime has no option to request them, so a replica allocates 1 GiB at its start without touching it, marks it, and frees it. The allocator reuses those addresses. It takes chunks of 8 MiB, because it would clear all of one large allocation that overlaps used pages. On a host with fragmented memory, a page fault may now wait for a compaction. We did not measure that.

## Wrong guesses

- **That storing and sending the record was most of the cost.** With the shorter messages, the shorter log, the decoded records and the batches of signatures, a follower had gained 2 to 5%. We estimate that on one machine the record's bytes are a third of a key's cost, and most of that is the witnesses' encoding, the outcomes and the client's answer.
- **That a larger cache is free.** Two seconds of decoded records raised the resident set by 230 MB, and the run showed no gain. One second suffices for the outcomes, the witnesses and the client.
- **That the second sync mattered.** All syncs of both stores are 3% of a replica's profile, also on the fleet, because a saturated leader sends 25 batches a second. [It stays](bugs/damaged-wal-end-passes-as-old-disk.md).

## Not built

| option | gain (computed) | why not |
|---|---|---|
| The runner's replica sends the record to the other followers | 31 KB and 6% on the leader, for 2.5% more on each follower | The copy races with the leader's message on another link, and a follower that has paused would often lose. It needs a queue of waiting Raft messages, and a cryptographic hash instead of the CRC |
| Workers send every replica the draft | The same on the leader, and 3.5 KB on a follower | The same race. A runner also makes several drafts, and they lack the offset |
| No write-ahead log for the ledger | 14 KB and 2% | A replica must have synced a checkpoint's entries where no leader can replace them before it signs. Offline commands read only that store |
| One file of records for the log and the ledger | 14 KB and 3% | The previous release could not open it |
| Syncing the ledger only before a signature | 30 of 100 syncs a second, 1% | It puts a sync on the path of each certification |
| A record without pad tags, or with half-aggregated signatures | Up to 4 of 14 KB, and 10% | Evidence needs the tags and the single signatures. Both checkers and the SDK would change |
| Verifying draws in a batch, with hints | None | A hint costs a square root, and two of the four factors keep their full length |

## What stands in the way

The record is still written 3.2 times, and the leader sends it 2.25 times. This is a follower's profile after the changes:

| part | share, % |
|---|---|
| VRF: verifying the draw, and proving draws and offsets | 14 |
| Pebble: its write-ahead logs, commits, reads, flushes and compactions | 15 |
| Allocating and collecting, within all other parts | 13 |
| The API | 8 |
| Reading and writing links | 8 |
| Encoding segments for the witnesses | 5 |
| Applying commands | 5 |

**The fleet still misses 1.1 ms.** One run on slower machines than before, with a fixed limit of 900 sessions, gave 645 keys a second at 1.25 to 1.73 ms per key. Its followers had fallen back to sending the witnesses' pieces themselves, and one lost 46% to other guests. Blob writes still took 3 to 7% there, against 0.6% here. We did not establish why. A lagging follower keeps the log from being dropped, and a new virtual machine pays for the first use of each page of its file cache. Dropping written blobs from that cache would reuse pages, but the archive would then read every record from the disk.

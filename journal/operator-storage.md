# An operator's writes

## Problem

Each member put a session's 31 headers, 4 KB, into Pebble and synced at once. A sync of Pebble is two `fdatasync` calls, because of the log's checksum file. So a key cost 62 of them for headers that are deleted half a second later. The headers also filled the memtable every 70 to 120 sessions, and the commit that rotates it [blocked the event loop](bugs/log-rotation-stalls-operator.md) for three or four syncs.

## What needs a sync

| data | need | now |
|---|---|---|
| Shares and the cursor | None: the ledger and the key file yield them again | One sync within 5 s, as before |
| Headers of open sessions | They convict an equivocator that showed them to this member alone. No answer waits for them ([why](stored-headers.md)) | Written at once, and synced in groups |
| Evidence, late headers, credential links, recipients of encryptions | They restrict or accuse, and nothing yields them again | At once. They are rare |
| A witness's pieces | The acknowledgement promises them | At once, in groups, as before |

## Options

| option | outcome |
|---|---|
| One write-ahead log of our own before Pebble, for every row | One order for all writes, and one sync instead of two. But the previous release would open Pebble without that log after a rollback, and the log would later be replayed over its changes. It also needs its own detection of damage. Not built |
| Replace Pebble with a log and an index | An index of 30 million shares needs a gigabyte of memory, or a second LSM tree. Without the headers, Pebble gets one commit per 5 s, so nothing is left to gain. Not built |
| Map the header log into memory | No system call, but a page fault waits for the disk inside the loop. Not built |
| Write the headers only with their group's sync | Saves one write per member and key, but a killed process would lose the group, which it did not before. Not built |
| **A header log, and a write-back cache before Pebble** | Kept |

**The header log** appends outside the loop. The first entry after a pause is synced at once, and later ones at most every 250 ms. A killed process loses what it lost before: the entries behind a running sync. A power loss now loses up to 250 ms of headers more on a busy operator. That equals the loss of the messages that carried them, which no protocol can prevent, and an adversary cannot time it. The log needs no proof of completeness, because it holds only signed claims of others: the reader skips invalid bytes.

The log is not ordered with the database. So a deletion waits for the syncs of any evidence or late header that precede it. Rows that an earlier release has left in the database are read and deleted as before.

**The write-back cache** merges unsynced commits in memory, and writes them with the next sync or from 128 KiB on. It keeps the contract of `kv.Store`, so no state machine changed, and the files remain those of the previous release. A commit waits only once 16 MiB are queued, about 50,000 shares. A signature's share is still read inside the loop.

**Descriptors.** The witness store opened, examined and closed a file for each write. Both logs now keep it open, and compare its inode with the path's before each write, so a deleted or moved directory still fails.

## Result

62 operators at 50 keys a second, 70% secp256k1, for 6 s on a busy 32-core machine, from `/proc` and `perf stat`. Each operator has the 25 sessions a second of a pool of 300 at 240 keys a second, but all are witnesses, which is five times the share of that pool. Per key, on operators:

| | before | after |
|---|---|---|
| Syncs of Pebble | 65 | 0.4 |
| Syncs of the witness stores and header logs | 43 | 51 |
| `openat` | 88 | 3 |
| Thread wake-ups | 1,517 | 1,028 |
| KB written to the disk | 684 | 429 |
| CPU, ms | 103 | 93 |

The header log's share is 5 syncs per key at this rate (computed), and falls as the rate grows.

## Millions of shares

Short benchmarks never compact, so we filled one store with 2 million random shares, 400 per commit, and measured the last quarter. One run each, on one core:

| Pebble's settings | CPU per share, µs | bytes written per share | lookup of a new key, µs | peak RSS, MB |
|---|---|---|---|---|
| Before: the first level holds up to 64 MiB | 112 | 16,957 | 30 | 25 |
| **8 MiB** | **24** | **3,409** | 37 | 25 |
| Also twice as many files in level 0 | 19 | 2,540 | 46 | 24 |
| 8 MiB and Bloom filters | 25 | 3,388 | 24 | 26 |

Keys are random and the memtable is small, so every 2 MiB of shares rewrote the whole first level. That would have been 3.5 ms per key after a few days, which no benchmark of ours showed. The filters were not kept, because those of a larger store's files would exceed the 1 MiB block cache. 30 million shares add one level, and no memory. The stream's offloaded step now reads each key's blocks first, so that the commit inside the loop finds them in the page cache.

## A slow disk

31 operators at 15 keys a second for 18 s, five of them with 400 ms per sync. One run each, side by side on a busy machine. The later commit also runs sessions differently.

| commit | disputed sessions, of 242 | slowest key, ms |
|---|---|---|
| 3edc7299 | 60 | 2,656 |
| b158e381 | 0 | 833 |

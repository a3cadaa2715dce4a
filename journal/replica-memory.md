# A replica's memory, file descriptors and log files

## Problem

During 30 minutes at saturation with random faults, each replica gained about 230 MB and 60 to 160 file descriptors. The pool's machines were flat.

## Descriptors

The new descriptors were the store's blob files, about one per 2,000 keys. Pebble keeps each file that it has read open, up to a limit that we had set to 4,096 per store, which a ledger reaches at about eight million keys. The limit is now 128, [or more](current-keys.md#open-files) if the process's own is high, in two shards, because Pebble otherwise divides it by the number of cores.

| open files | a uniformly random read from 500 tables and 500 blob files, µs |
|---|---|
| 4,096 | 31; 28; 37 |
| 128 (chosen) | 77; 74; 63 |

That is `BenchmarkReadAcrossBlobFiles`, alternating on a busy machine. It is the worst case: a create reads recent files, and a read of a key that the caller has cached reads no blob file.

## Memory

We compared heap profiles, each taken after a collection, of two local clusters: 40 honest operators for 37,000 keys, and 60 operators with a liar and pauses of every role for 24,000 keys. The live heap settled at 150 to 200 MB within two minutes, and no map of sessions or vaults grew. Three things fill slowly, and each counts twice in the resident set, because the collector lets the heap double:

| what | limit |
|---|---|
| The two stores' memtables and block caches | 128 MiB, and about 64 MiB more while a slow disk delays flushes |
| The API's cache of encoded keys, which fills only on a replica that answers clients | 8,192 keys, about 20 MB |
| The links' pooled send buffers | Formerly about 2 MiB per link, or 600 MiB with 300 operators |

The last was a fault. A broadcast takes one buffer per link from a `sync.Pool`, so the collector never empties that pool, and each buffer grows to the largest batch that it has ever held. Large batches go to operators that catch up after a fault. The transport now keeps at most 32 buffers above 16 KiB. With 300 operators, a failure domain paused every 16 s and only 20 to 75 keys a second, the send buffers held 15 to 42 MB before (with one sample of 2 MB), and 3 to 8 MB after. The second run had the lower rate, because the machine was busier.

We did not repeat the original run with heap profiles, so the share of each cause in its 230 MB is unknown. [Scaling](../docs/scaling.md) has the run after both changes. There the resident set levelled off at about 780 MB, and the profiles showed further caches of fixed size: the verifiers' decoded dealings of up to 256 sessions per runner, and the encoded outcomes.

## The Raft log's files

The next long run showed another growth. Every replica's Raft log held 70 MB of entries, but after ten minutes its files took between 0.2 and 1.3 GB, depending on the replica. Each compaction of the log deleted only the range since the previous one. Pebble drops a file without rewriting it only if one deletion covers it. The log's tables are tiny beside their blob files, which is probably why no ordinary compaction reached them.

Each deletion now starts at index 0. In a synthetic log of 3.3 GB that keeps its last 70 to 170 MB, the files ended at 2,140 and 1,999 MB before, growing linearly, and stayed between 163 and 240 MB after. The bytes written were equal.

## Rejected

- **Dropping a large buffer after a few small uses.** Keepalives and batches of outcomes alternate on every link, so almost every batch would allocate.
- **A memory limit for the Go runtime.** It hides a leak behind ever more frequent collections, and no one value suits both 300 and 3,000 operators.

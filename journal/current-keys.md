# Finding current keys without reading the history

## Problem

One departure from 300 million keys should be repaired in a day. The [earlier scan](ledger-indices.md) read every closed session, at 2 µs each, before the first reshare and again after every 65,536. Each vault's closing voided the scan that a retirement needed. The index of addresses was in memory: 47 s for the first lookup at a million keys. Each start read every closed vault and every tenant's redraw, and restarted the scrub.

## The index

| option | cost per key | outcome |
|---|---|---|
| A row per operator and key | 31 rows, 1.6 times the apply time, as measured before | Rejected again |
| A row per operator and block of 1,024 entries | 0.6 rows with 300 operators, 6 with 3,000, and a rewrite at each reshare | Not built |
| A cursor over the closed sessions | None | After ten reshares of every key, the first current row follows nine tenths of the history |
| **A row per current generation, with its committee** | One sequential row of about 90 bytes, deleted at the next reshare | Chosen |

An operator holds a tenth of the keys, so a scan reads ten rows per repair. That is negligible beside a reshare, and needs no index by operator. In two profiles of `bench-replicas`, the row took 0.02 of 23.6 s, or 0.1% of a replica's CPU time.

Replicas compare their tables when they copy them, and stored ledgers must replay to the same rows. So only protocol version 6 writes the table, and each record adds 128 earlier sessions, like the audit index. A scan reads the closed sessions beyond that prefix. The selection of the version adds nothing, because an earlier build may have applied it.

## The scan

Fewest holders first needs all keys, and an early start needs few. The scan has one pass that counts, and one queue for each count of live holders. Reshares start from the first page. A full queue remembers where the pass was, and is refilled from there, so no repair waits for another pass. The order is exact once the pass has ended.

- The pass is cyclic. It starts where the newest departed operator registered its epoch, because a young operator's keys are all at the end. A restart continues where the last pass was, so changes of the pool cannot keep it from any keys.
- Reshares delete rows while a page is read. The scan ignores the page's rows that were superseded meanwhile, and subtracts the others. A snapshot would have been simpler, and would pin files for minutes.
- A failed repair used to be repeated after the next 65,536. It now restarts the scan after a minute, or nine times the last pass.

## Retirement

Apply has required zero references since version 3, so the scan's size in the record added only a way to fail. Version 6 ignores it.

`RetireOperators` retires a list in one record. It replaces the pause of 2 s after each retirement, which [could not tell](bugs/joint-retirement-reshares-repeatedly.md) a slow command from a finished one. A list may name an operator that is already retiring. Its exemptions must then keep the earlier record as the start, so the ledger stores each departure, with the key count that `status` shows as the total.

## Addresses

| option | outcome |
|---|---|
| A replicated row, written by Apply | A point multiplication and a random row on every replica for each create, and in every restore. An idle cluster would never finish its migration, which only records advance |
| **Local rows beside the state, written while cores are idle** | No cost at saturation. A replica with an empty disk derives them again |

The stored cursor is a checkpoint, so an index of another ledger starts over. A lookup checks its result against the key.

## Other scans

| read | now |
|---|---|
| Pending closings, at each start and recovery | Their own table. The first record of version 6 fills it in one pass |
| Closed keys without a pin, for `status` | A counter |
| Administrators' actions, at each start | Tenants' redraws have their own table |
| A key of an epoch for a possession check, rotations, the console's margins | The index of current keys |
| The scrub | Continues at a cursor that it saves every minute |
| Erasure | Unchanged: it reads only unconfirmed reshares |
| The console's activity plot | Unchanged: it reads its whole window, which is 1.3 million rows an hour at 360 reshares a second |

## Results

[Scaling](../docs/scaling.md#300-million-keys) has the table. The guess was that only scans grow with the ledger. Point reads grow too, until the ledger is far larger than the 32 MiB of block cache and the 128 open files. Opening the store checks every file. Looking up the address before the three forms of a public key took a hit from 501 to 283 µs at 3 million keys, and from 195-288 to 114-160 at 300,000, in different runs on a shared machine.

## Open files

A lookup by address still grew 1.8 times between 300,000 and 3 million keys. The guess was the block cache. The larger ledger had 1,175 files, and the store kept 128 open. These are medians of three alternating runs of 4,000 lookups, in µs of CPU time:

| open files | cache, MiB | 300,000 keys | 3 million keys |
|---|---|---|---|
| 128 | 96 | 119 | 206 |
| 128 | 512 | 111 | 200 |
| 4,096 | 96 | 92 | 132 |
| 4,096 | 512 | 121 | 152 |

| option | outcome |
|---|---|
| Store the public key in the index, so that a lookup reads no record | Rejected. The API reads that record next, so only the benchmark would gain |
| A higher fixed limit | Rejected. A replica that may open 1,024 files could no longer start |
| Larger files | Not tried. It changes flushes and the rewriting after a prune, and no existing store |
| **An eighth of the process's limit, from 16,384 on** | Chosen. In seven more runs, 3 million keys took 148 µs instead of 200, and 300,000 took 106 and 99 |

That only moves the threshold: 8,192 files hold about 60 GB. Beyond it, each of a lookup's five reads reopens its files, and the cost stops growing for that reason. An unknown address gained nothing: it took 28 and 64 µs in those seven runs, and 25 and 37 in `bench-ledger`. It makes four reads, which all miss the block cache in the larger ledger.

A restart without a write-ahead log grows with the files: 13 ms for 160, and 45 for 1,175. Pebble reads its manifest, lists the directory, and checks and opens every table. Our check of the blob files' sizes is a fifth of that. Without it the ratio would still exceed 1.5, and a missing file would [stop a replica later](disk-faults.md), so it stays.

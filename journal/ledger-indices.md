# Finding keys by operator without a row per member

> **Superseded in part** by [sticky-committees](sticky-committees.md): the retirement margin; and by [current-keys](current-keys.md): the repair scan, and the scan's part in a retirement.

## Problem

Three features ask which keys an operator holds: its resumable stream of outcomes, the rule that an epoch retires only when no current key names it, and repair. Each operator holds a tenth of all keys. The budgets are 10 KB and about 150 µs per key on each replica, of which the key record alone takes 8.8 KB, and a departure must not rewrite ten million rows in one apply.

## Options

Measured with `BenchmarkLedger`: 50,000 keys, 300 operators, Pebble, three alternating rounds on a machine that ran other work.

| option | apply, µs per key | disk bytes per key | outcome |
|---|---|---|---|
| One row of about 100 bytes per closed session, in ledger order, with its committee. Readers filter it | 181, 183, 316 | 9,689 | Chosen |
| The same, plus an empty index row per (operator, ledger index) | 289, 285, 312 | 9,982 | 1.6 times the time in the two quiet rounds, and the whole byte budget |
| A live holder count per key, indexed by count | not built | | One ejection would rewrite a tenth of all keys |

The third round of the chosen design ran during a load spike: its read and scan times doubled too.

The price is on the read side. A scan costs 2 µs per closed session, whoever asks, so an operator in a pool of 300 pays for ten rows per outcome, and a full pass over 100 million keys takes 200 s. Every call reads at most 4,096 rows and returns a cursor. Repair computes live holder counts from the registry during the scan and keeps only the most endangered keys, so a departure writes one operator row.

## Reference counts

Retiring an epoch needs an exact answer inside apply, so it cannot scan. Stored counters would be another 31 writes per key. The counts live in memory instead; every 1,024 entries a summary row stores them with the list of open sessions, and a restart replays the session rows after it. Loading takes 8 ms at 100,000 keys and 6 ms at 1,000,000, and 18 to 32 ms with 3,000 operators.

## Retirement

Apply cannot check that a retirement leaves every key its margin, for the same reason. A retiring operator stops counting as a live holder, the leader's scan finds and reshares the keys that this endangers, and a scan that finds none yields the record that completes the retirement. The record names the ledger size of its scan, and apply rejects it if any operator's liveness has changed since.

## Wrong guesses

- The estimate for a scanned row was 0.2 to 0.5 µs. It is 2 µs with the generic decoder and 31 members. A fixed-width row that is filtered before decoding was not tried.
- Apply was meant to cost the same at any size. It takes 171 µs at 100,000 keys and 213 µs at 1,000,000, and a read with an empty block cache 140 and 240 µs (one run each). In the profile at 100,000 keys, point lookups take about 40% of the time of applying and committing; three per key are for absent, random keys (vault, owner, public key).

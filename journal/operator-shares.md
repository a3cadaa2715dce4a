# How an operator keeps its shares

> **Superseded in part** by [disaster-recovery](disaster-recovery.md): the export's fallback to the stored share.

## Problem

A share must survive any crash, an old disk and an empty disk. At 1,000 keys a second each of 300 operators receives about 100 shares a second, and hundreds of operators share one disk with the referee's log.

## Options

`go test -run xxx -bench Outcome -cpu 1 -count 2 ./internal/pool/operator`, committee of 31, AMD EPYC, on a machine shared with other work, before the speed work on the protocol:

| step | time per share, two runs |
|---|---|
| Derive from the record and check, Ed25519 | 140 and 182 µs |
| Derive from the record and check, secp256k1 | 266 and 277 µs |
| Encrypt and commit to Pebble, with a sync each | 382 and 311 µs |
| The same without a sync | 37 and 41 µs |

A sync per share costs eight to ten times the write, and would be 31,000 syncs a second on one disk. It also protects nothing: the share is a function of the record and the epoch secret. So shares and the stream cursor commit in one unsynced batch, and a timer syncs 5 s later. Only the key file and evidence are synced at once. The synced variant remains in the benchmark.

## Decisions that followed

- **One writer.** Export, possession challenges and reshare dealing can fetch a record that the stream has not delivered. Storing that result was the first plan. It races with the stream: a late answer for generation 0 would reinsert a share that generation 1 had erased. Fetched shares are used and dropped.
- **Export asks the referee first.** Reading only the store returns the old generation for a moment after `key reshare` has returned. The stored share is the fallback after 1 s, or at once without a leader.
- **Evidence is written before the cursor** passes the outcome that revealed it. Commits are ordered, so a crash cannot keep the cursor and lose the evidence.
- **Slow decryption keeps its input on disk** and lets the cursor advance, so one poisoned share delays no other and a restart needs no referee.

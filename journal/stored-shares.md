# A key is acknowledged once its shares are stored

## Problem

A witnessed key survives every recovery but the last resort. After that, only the members' data directories can rescue its funds, and [they did not always have it](bugs/acknowledged-key-has-no-shares.md).

## Options

Only the last was built. The others were rejected on paper.

| option | result |
|---|---|
| [Pending shares](pending-shares.md), as in 0.4.0 | Members now see only headers, so they have no share before the record. It needs another round, and a way to prove the offset of a lost session, which caused several bugs |
| Let the last resort read the latest records from the witnesses | Free for a create. But the last resort is what remains when the witnesses cannot be read, and a record after a gap has no descriptor |
| Let the client keep the record | Free too, but plain HTTP callers keep nothing, and the record is useless after an erasure |
| Send members the record while it is witnessed | It hides the round trip. It costs 62 messages and 31 syncs per key at every rate, and releases an offset that a recovery may discard |
| Certify a ledger size only once its keys are stored | One committee with 11 absent members would stop every tenant |
| **Wait for receipts from the existing outcome stream** | One round trip and one sync. Under load, a batch shares both among several keys |

## Design

- An operator syncs each batch that has a new key, and sends the keys' ledger indices to all five replicas. So the replica that serves a repeated create knows them too. A cursor would be shorter, but would also cover an outcome that a lying replica has omitted.
- The pause between batches saves CPU time only at high rates. Before a new key it now follows the rate of new keys, so a repair keeps its 500 ms and does not delay creates.
- A late member gets a query, and repeats its poll to the replica that asked. It does not abandon the first poll, so one replica cannot stall a stream that way. It leaves its preferred replica only until that answers.
- A create waits without a limit, since such a key could not sign either. Reads wait at most 2 s per key, or one failed committee would block its tenant's listings.
- Reshares are not delayed. The earlier generation rescues the key, and members keep it until a recorded backup contains it. That exposes nothing, because the ledger and the epoch secret yield the same share.

## Limits

- Members that lie about their disks count. With L of them, 21 − L shares are certain at the acknowledgement, as for a disputed key in 0.4.0. Waiting for all 31 would let one member delay every key.
- A replica tracks the keys that it has applied since it loaded its ledger. After its restart, it answers a repeated create at once. A loss then needs the last resort before the members have polled any replica.
- A compromised replica can skip the wait for its own clients.

## Cost

A create takes one more round trip to the 21st fastest member, and that member's sync. It also needs 21 members after the key is issued, so with ten faulty members it waits for one that crashes at that moment.

The runs used 300 operators on 32 cores that other work kept at a load average of 50 to 175. So rates and tails are mostly noise, and only the CPU time at similar rates can be compared. "Before" is the parent of ed13af52.

| workload | before | after |
|---|---|---|
| `peak-worst-delay` for 45 s, p50 / slowest of 53 in ms, load below 130 and falling | 309 / 438 | 315 / 436 |
| The same, under a load above 115 | 407 / 905; 411 / 1,146 | 379 / 574 |
| `flood`, thousand keys an hour, alternating | 421; 378; 376 | 198; 431; 327 |
| Its CPU time per key, ms | 109; 111; 116 | 172; 110; 134 |
| 60 honest keys a second, CPU time per key, ms | 113; 122; 124 | 124; 159; 127 |
| Its p50, ms | 230; 132; 168 | 1,200; 101; 2,298 |

- At 4,000 keys an hour the cost is about 6 ms, or 2%. On top of the recorded p99 of 327 ms, that would miss the target of 330.
- At 60 keys a second, operators use 15 to 40% more CPU time, for smaller batches and their syncs. Twice that put the rate above what the shared machine could do, and requests queued for admission. In three instrumented runs, the wait for the receipts itself had a median of 111 to 129 ms, and a p99 of 327 to 579 ms.
- From 100 keys a second in a busy cluster, the batches are as large as before, and the one run that reached that rate cost no more CPU time. Each create then waits up to 500 ms, or 1.5 s in a pool of 3,000, so a client needs more outstanding requests for the same rate.

*Wrong guess:* that one ramp up to 500 keys a second would do. Under `flood` it raised the CPU time per key from 89 and 88 ms to 112 and 121, and the rate fell by 28 and 34%. A busy cluster now reaches the full interval at 100.

### On an idle machine

These runs alternated with dbe2ef61 on 32 cores, so they include every other fix since. The rates are of 4df23f04, and the latencies of 3587be11.

| workload | dbe2ef61 | after |
|---|---|---|
| `flood`, thousand keys an hour | 742; 747; 829 | 649; 821; 892 |
| Its CPU time per key, ms | 121; 116; 107 | 126; 110; 105 |
| Its steal time, % | 1; 3; 0 | 6; 0; 0 |
| `mixed`, thousand keys an hour | 1,148; 1,140; 1,271 | 1,121; 1,021; 1,086 |
| Its CPU time per key, ms | 73; 77; 71 | 76; 82; 82 |
| `peak-worst-delay`, p50, ms | 306; 306; 306 | 312; 310; 310 |
| Its p99, ms | 367; 331; 329 | 327; 340; 336 |

The honest rate fell by 2 to 15%, with up to 15% more CPU time per key. `flood` is within the noise. The median latency rose by 4 to 6 ms. The rate of 60 keys a second was not repeated.

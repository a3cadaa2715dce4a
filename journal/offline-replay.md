# The serial part of an offline replay

## Problem

`scripts/time-commands` timed 58 commands and API calls with 5 and with 20,000 keys, with 300 operators, on a shared
32-core machine at a load of 50 to 190. No request for one key became slower, with one exception: `share recover` of
a single key grew from 0.3 to 7.6 s, as long as recovering all of the operator's shares.

It replays the ledger on one core, as do `keyforge-verify ledger`, `referee verify-backup` and `referee restore`, so
more cores cannot make any of them faster than that replay. In a profile it took 7.0 s, of which draw proofs took 2.1 s
and the two replicas' signatures on each key 1.5 s.

## Options

| option | result |
|---|---|
| Speed up `key list`, the slowest read at 13.7 s | Wrong first guess. It already verifies in parallel, and verification is 83% of its 3.5 ms of CPU time per key. `GOGC=400` saved 15% of the CPU time for 2.8 times the memory |
| Skip both checks in `share recover`, since three replicas have certified the root | Not built: it removes a check, and helps one command of four |
| Read ahead, and fill the replicas' signature cache | Not built: a key's signatures cover its descriptor, which exists only once its opening record is applied. In a ledger of an idle cluster, that is the previous entry |
| Run both checks on workers, and wait for them before any output | Chosen. Neither check changes the state |

## Result

Alternating runs on the same export, with `GOMAXPROCS=16` at a load of 90. The output is identical.

| command | before | after |
|---|---|---|
| `share recover` | 9.4, 8.7, 8.4 s | 6.2, 5.5, 4.7 s |
| `keyforge-verify ledger` | 14.3, 18.9, 12.8 s | 15.1, 11.1, 8.6 s |

The checker needs 62 s of CPU time and competed for cores, so its gain is within the noise. `share recover` takes 14%
more CPU time, and still time in proportion to the ledger.

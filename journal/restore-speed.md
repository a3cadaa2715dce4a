# Which checks a restore repeats

## Problem

A million keys must restore in 10 minutes. With 70% secp256k1, a key took 5.0 ms of CPU time, so eight perfectly used cores would need 10.4 minutes. The first `referee backup --output` was slower still, because it fetched, synced and replayed each page in turn.

## Profile

6,435 keys, 32.9 s of CPU time:

| work | share |
|---|---|
| Verifying each key record: 62 signatures, 31 proofs of possession, 21 commitments and the offset | 81% |
| The draw's proof, and two replicas' signatures on the key | 7.5% |
| The serial part: reading, hashing, the transition function and the commit | 7.4%, or 0.37 ms per key |

From protocol version 3, the first row is the third verification of each key. The transition function accepts a key only with the signatures of two replicas that have verified it, so one of them is honest. Their digest covers the descriptor that the restore derives itself. The other three replicas never verify the key either.

## Options

| option | outcome |
|---|---|
| Batch the signatures and proofs of several keys | Not built. Decoding points is a third of that row and does not batch, so we estimated 3.5 ms per key: 7.3 minutes on eight ideal cores, and a miss on fewer |
| Trust the certified root, and check nothing | Rejected. It saves only parallel work, and a restore would have a transition function of its own |
| **Make exactly a replica's checks** | Chosen. Records from before version 3, which one replica could forge, are still verified in full |
| The same in `verify-backup` | Rejected. Nobody waits for it in a disaster, and it is the only way to run the full verification on an archive |
| **Read or fetch the next page during the replay** | Chosen. One page is ahead, so memory stays bounded |
| Take the commit, decoding and the draw off the serial path | Not built. The rate is over twice the target |

What is given up: a restore, a rebuild from a peer and a following archive no longer notice an invalid key that two compromised replicas signed. Noticing it had a price too. The archive stopped at that entry for good, and no later key could be restored.

`referee restore` has since [returned to the full verification](bugs/restore-accepts-invalid-key.md). Its figures below now need `--skip-key-verification`.

## Result

Alternating runs with `GOMAXPROCS=8` on 32 cores at a load of 115 to 140, before and after both changes. They were not timed apart; reading and verifying pages was a tenth of the serial part.

| command | before | after |
|---|---|---|
| `referee restore` | 4.74; 4.94; 4.93 s, and 32 s of CPU time | 1.65; 1.68; 1.50 s, and 5.1 s |
| `referee backup --output` | 6.17; 6.14; 6.20 s, and 33 s | 2.03; 1.89; 1.79 s, and 6.2 s |

We expected lookups to slow down as the store outgrows its cache. To see that, we restored a generated backup of 300,000 keys and 300 operators. Its records have about the real size, real draws and replicas' signatures, but random content, which a restore no longer reads. One run took 74 s and 295 MB: 0.25 ms per key, the same as the small archive. Lookups were 30% of the serial part, and compactions 11% of the CPU time.

# Two replicas verify each key

> **Superseded in part** by [workers](workers.md): workers verify, and the leader receives no certificate.

## Problem

The leader proposed whatever record a follower returned, and the ledger checked none of its cryptography. One flipped bit committed an invalid key for good, and one replica could commit its own public key. Certified checkpoints take the one extra round trip that a key may cost, so the second verification had to take none.

## Options

| option | extra network delay | outcome |
|---|---|---|
| Every replica verifies in Apply | none | Five verifications in the serial apply loop, and every justification in the Raft log. Not built |
| The runner verifies, then asks a second replica | 1 round trip | Kept as the fallback |
| The coordinator sends its certificate to two replicas | half a round trip | Not built |
| Members copy their endorsements to the second replica | none | Chosen up to 10 keys a second. It costs 65 more messages |
| Two followers verify at once | none beyond the earlier delegation to one | Chosen above that rate |
| A dispute's draft goes to the second replica during the complaint window | none if the answer precedes the window's end | Chosen |
| Dealers copy their justifications to the second replica | half a round trip less than that | Not built: a faulty dealer sends two different ones |

`TestSecondVerifierAddsNoNetworkDelay` compares protocol versions 2 and 3 in virtual time at a round trip of 40 ms. A dispute still pays up to one round trip if its last input arrives less than that before it could close.

A request holds a draft, not the record. Each replica computes the offset itself and returns only a signature, so the runner believes nothing, and no offset reaches a member before the commit. The signature binds the context and the VRF key, so a verifier need not have applied the opening record.

A replica that times out, or refuses a valid draft, gets only probes until it answers one. A penalty that expires would let it delay one key per period.

## The combination check was a second way to commit an invalid key

In a dispute, members tested all their shares with one random combination that the leader had computed. With one faulty dealer, a lying leader can compute it from the valid dealings and serve invalid ones. Every member then acknowledges, and a second verifier sees a valid record of which nobody has a share.

Weights hashed from the headers would need 128 bits, a further signature per member and a recomputation on two replicas. Members now check each dealing themselves instead. They skip its signature and proof of possession, which both replicas verify, and from version 3 they get decoding hints.

`BenchmarkSession/*/silent=10` in ms, without the second replica, in three alternating runs on an overloaded machine:

| | Ed25519 | secp256k1 |
|---|---|---|
| bc3c82c | 184, 289, 228 | 646, 690, 546 |
| ea1bdad | 244, 229, 187 | 727, 872, 558 |

## Attempts

Every replica holds the VRF key, so a leader can abort sessions until it reaches a committee that it likes. Apply has no clock. A replica therefore withholds its signature until 2^k ms after it applied a vault's k-th abort: 17 draws in two minutes, 26 in a day. A cap would make the number of draws grow linearly. A base of 100 ms would let an honest vault that needs 19 attempts, with half of the pool down, wait for hours (computed). The price is that a lying leader can make an unused vault ID unusable.

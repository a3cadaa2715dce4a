# What a reshare costs

> **Superseded in part** by [two-verifiers](two-verifiers.md): sessions of protocol version 1, and trust in the leader's checks of a dispute.

## Problem

Repair, retirement and the erasure of an epoch secret all wait for reshares. The target is 200,000 an hour. `bench --reshare` first showed 758 ms of CPU per reshare, 669 of them in operators: every new member verified all 31 dealings and computed 21 Lagrange-weighted sums, as protocol version 1 does for new keys.

## Options

`BenchmarkReshare` in `internal/session/dkg`, all roles on one thread, in ms. Both designs remain, as protocol versions 1 and 2.

| members check | Ed25519 | secp256k1 |
|---|---|---|
| every dealing | 377 | 1,059 |
| **their joint share and one random combination** (cd58be1) | 55 | 113 |
| the same at c8a6eac, with a faster unanimous path (best of four) | 43 | 76 |

On real processes, commit e32c48b reshared 798,480 keys an hour at a p99 of 490 ms and 107 ms of CPU each (one run, 32 cores, 64 outstanding). The runs on real processes in this entry, other than the first, used the [vector arithmetic](vector-arithmetic.md) that was later removed.

## Why the joint check is enough

The starting design has each receiver check each dealer's constant term. A member now checks that its share lies on the joint commitments, and that their constant term is the old public key.

- **The key survives.** A certificate has all n endorsements of one digest, so at least t honest members hold points of one polynomial of degree t − 1 whose constant term is the old key. This does not depend on the coordinator or the referee.
- **It stays secret.** A member's share is the coordinator's ciphertext minus its own weighted pads of at least t dealers, of which at least t − f are honest. A coordinator that alters the sum shifts shares by amounts that it knows, and cannot remove an honest dealer's pad.
- **Cheaters are still convicted.** The leader and every verifier of the record check each header's constant term and proof of possession, so constant terms whose errors cancel end in a dispute. The random combination exposes shares whose errors cancel. `TestReshareDealersWhoseErrorsCancelAreEjected` tries both. With a colluding coordinator, canceling shares go unnoticed and harm nobody, as for a new key.
- **A leader gains nothing.** In a dispute members trust its combination. It already sums the dealings and verifies the justifications alone.

## Admissions

On cold caches, verifying the new members' credentials took 28% of the operators' time, and the first reshares of a new cluster took 7 s on 12 busy cores. Only a dealer hands anything over, so an operator that only receives now skips them (9e73951). That halves the cold cost of one reshare (computed); each operator still verifies each credential once.

## Disputed reshares

Justifications of a reshare cannot be summed ([dispute-storage.md](dispute-storage.md)). With 10 absent members each takes 4.2 KB. Any t dealers define the same key, so the record now keeps t: 88 KB instead of up to 130 KB (computed), until the recipients confirm or the key is reshared again. With 10 silent operators in both committees, 12 busy cores reshared 119,520 keys an hour at 301 ms of CPU each.

Dealers could encrypt their shares already weighted for a dealer set that the leader names, which would sum. One liar that deals and then withholds its justification changes every weight, so the worst case stays the same. It was not built.

Every operator of such a session receives the recovery data with the outcome, although only recipients need it. That is 10% of the referees' time in the run above.

# The replicas' processor time per key

> **Superseded in part** by [summed-proofs](summed-proofs.md), [dispute-verification](dispute-verification.md): the estimate for the sum of proofs, and the profile of a replica.

## Problem

On separate machines, five 2-core replicas limit the cluster while the pool is mostly idle: 305 to 390 keys a second against a target of 500, and about 70 against 170 with ten selectively silent operators of 300. Shares of the replicas' profile, with 70% secp256k1:

| unanimous key | share | disputed key | share |
|---|---|---|---|
| aggregate proof of possession | 20% | justifications | 43% |
| 62 signatures | 12% | pad combinations | 15% |
| VRF, proving and verifying | 10% | building the key | 13% |
| system calls | 8% | validating dealings | 8% |
| store reads; allocation | 6%; 6% | allocation | 5% |
| replicas' signatures | 5% | | |
| copying goroutine stacks | 2.6% | | |

## Each change

Best / median of 7 to 9 alternating runs on one thread of a busy Zen 5 machine, in ms. Compare only within a row.

| change | what was timed | before | after |
|---|---|---|---|
| [Affine batches](affine-batches.md) | building one secp256k1 key | 3.5 / 4.1 | 1.8 / 3.0 |
| | a secp256k1 pad combination | 11.7 / 16.2 | 6.6 / 10.3 |
| | 21 secp256k1 justifications for 10 recipients | 33.7 / 48.5 | 28.2 / 42.2 |
| Up to three recipients' public shares are evaluated, instead of adding 21 terms per justification (6350f37) | 21 for one recipient | 15.0 / 21.4 | 11.2 / 16.3 |
| | for two | 17.3 / 24.9 | 14.7 / 18.9 |
| | for three | 25.2 / 27.0 | 17.3 / 22.9 |
| Vectorized sums for Ed25519 rows with long weights (08bf259) | an Ed25519 pad combination | 5.9 / 8.5 | 4.1 / 6.3 |
| A runner validates dealings in one batch (3e2f1a8) | 31 on secp256k1 | 7.2 / 10.3 | 2.5 / 3.4 |
| | 31 on Ed25519 | 3.3 / 5.1 | 1.5 / 2.3 |
| A busy verifier checks the signatures of several certificates together (2924415) | 48 certificates, 4 at a time | 30.5 / 46.3 | 20.1 / 29.6 |
| | 8 at a time | | 16.7 / 25.5 |
| The replicas' signatures of a Raft batch are checked together (0a45d64) | 8 signatures | 0.27 / 0.36 | 0.17 / 0.21 |

Two changes were not timed alone. Offloaded work now grows its stack once, while it is empty (f26d5aa), which addresses 2.2% of the profile. The API lists secp256k1 commitments without decoding them again (200e430), which addresses about 0.9%.

**Batches of certificates need no timer.** A verifier with idle cores starts each draft at once. A busy one collects those that arrive while another is being verified, and starts a further batch at eight. An invalid signature fails the combined check, and each certificate is then checked alone, so no valid one is refused. Its neighbors are delayed by that failed check, about 3 ms for eight.

**A batch of proofs of possession hashes the responses too.** The weights of an aggregate do not, so two dealers could make their errors cancel under them.

## Whole clusters

Five 2-core replicas and twelve 8-core pool machines, 300 operators, 70% secp256k1. Commit 1fe210a, without and with all changes of this entry and of [affine-batches.md](affine-batches.md). Alternating runs of 11 s after 6 s of warmup, in keys a second:

| workload | without | with |
|---|---|---|
| everyone honest, 448 outstanding | 389; 356; 375 | 483; 467; 488 |
| 10 of 300 selectively silent, 256 outstanding, one run | 76 | 96 |

**Both targets are missed in these runs.** The honest gain of 1.29 times exceeds the 1.2 that the profile predicts; we did not find out why.

On one 32-core machine with 300 operators, eab55a4 issued 1.49, 1.52 and 1.58 million keys an hour, and cb8afe3 1.21, 1.35 and 1.41, in alternating runs of 15 s. The medians give 1.13 times, with all other changes between the two commits. CPU per key fell from 70.4 to 63.0 ms: replicas from 15.6 to 12.6, coordinators from 10.0 to 8.1, and operators from 44.8 to 42.1.

**Longer runs did not confirm that.** In alternating runs of 30 s, b9ebc75 issued 1.43, 1.36 and 1.47 million and cb8afe3 1.27, 1.42 and 1.42: 1.01 times by the medians, at 64.3 against 67.6 ms of CPU per key. The host withheld 1 to 3% of the time from b9ebc75 and none from cb8afe3. The target of 1.1 times is missed.

## What failed or was not built

| option | outcome |
|---|---|
| One multiscalar check for the proofs of possession of several sessions | An aggregate's nonces have 128-bit weights, which a second random weight doubles. By counted additions, eight Ed25519 sessions take 3,000 each instead of 2,700. Not built |
| Batches of 24 certificates | 13.0 / 18.9 ms for 48. That saves 1.5% more of a replica's time, and triples the wait |
| Batches of 2 | No gain: the library changes its method only at 190 points |
| One replica signature for a batch of keys | Each key record would need a Merkle path, in a new format that both checkers must learn. Batch verification takes about half of the same 4%. Not built |
| Evaluating public shares on Ed25519 | Slower even for one recipient (11.8 against 10.3 ms), because its sums are vectorized and its single additions are not |
| The runner skips the signatures and proofs that it has verified when it builds the key | At most 4% of a disputed key. The second pass is the check that the runner signs for, so it stays |
| Cached tables of operators' signing keys | 1% (computed). Not built |

### The sum of the proofs under one common challenge

A cost model only, without the protocol: it decodes and hashes 21 proofs, adds their points and commitments, and verifies one proof. It omits the pad commitments, which stay per dealer. In ms:

| shares and recipients | one batch of 21, as today | their sum |
|---|---|---|
| Ed25519, 1 | 10.1 / 14.6 | 2.3 / 3.3 |
| Ed25519, 10 | 25.3 / 31.4 | 5.5 / 6.7 |
| secp256k1, 1 | 8.8 / 11.8 | 1.8 / 2.5 |
| secp256k1, 10 | 29.9 / 36.0 | 4.6 / 6.5 |

That is 4.5 to 6.5 times less. After the changes above, justifications are 28% of the replicas' time with 3 of 90 operators selectively silent, so the gain is at most 1.3 times. **Not adopted:** it adds two round trips, and its soundness has no reviewed argument.

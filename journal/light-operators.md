# Light operators

## Problem

Operators took two thirds of a key's CPU time. [Their writes](operator-storage.md) and [their idle work](idle-pool.md) have their own entries. This one follows the rest of the profile.

## Dealing on secp256k1

A quarter of an operator's time was the 22 constant-time products of a secp256k1 dealing: 43 complete additions of 13 field multiplications each. Medians of 1,000 interleaved timings of 21 products, on a busy Intel Xeon, twice:

| option | µs |
|---|---|
| Before | 830; 837 |
| **Odd digits of 6 bits, summed pairwise in affine coordinates with one inversion per round** | **525; 526** |
| The same with 5 bits | 526; 528. A single product is 8% slower |
| The same with the table scan unrolled four times | No gain |
| Variable time, on our own field, for comparison | 300; 309 |

An [earlier estimate](disputed-key-arithmetic.md) had rejected affine batches, because it assumed a slower constant-time field than the one that we now link to. Odd digits exclude the identity, and sums of adjacent windows exclude equal and opposite points, so the code has no exceptional case and no fallback. Welch's t between zero and random scalars, over 30,000 timings of 8 products, was -1.0; the variable-time control gave -575.

Our own field would halve the multiplications, which are now half of the time. It has no proof, and secrets stay on the library's.

## Replicas' signatures

Verifying the five replicas' signatures was 9% of an operator's time for a key, 16% for a reshare and 22% for a Schnorr signature: descriptors, segment headers and checkpoints. A batch gains nothing below four signatures. But the keys are fixed, so after 64 uses each gets a table of multiples, as the generator has, and a verification needs no doubling.

| option | µs, three runs |
|---|---|
| The library, with an expanded key | 53; 50; 55 |
| **Variable-time tables with 6-bit digits, 180 KB each** | **26; 30; 29** |
| The library's constant-time tables | About 35 (computed). Not built |

Only a success is final: any other signature goes to the library, so the accepted set is still that of ZIP 215. A busy operator holds 1 MB more.

## Shares that were checked twice

A reshare's confirmation decoded the 21 commitments and evaluated them again, a second after the derivation had: 6% of an operator's time for a reshare. The operator now remembers a digest of each recent share with the commitments that it has passed. A request with other commitments, or after a restart, gets the full check.

## Square roots

Decoding a point takes a square root, unless a hint supplies its other coordinate.

- **The joint commitments.** With one round per session, a member first sees them in the outcome, and their 21 square roots were 7.4% of its time. The outcome now carries their hints. At first each follower computed them, which cost it 0.2 ms per key; now they come from the runner.
- **A reshare's previous commitments** were 5.6% of an operator's time for a reshare. The leader decodes them anyway, and now sends their hints with the descriptor. *Wrong guess:* that a member needs only their constant term. Decoding the rest lazily (ed5f0dd0) gained nothing, because a dealer first compares its share with them, so that it cannot convict itself.

## What operators download

**Outcomes.** Only members of a unanimous new key got its record without the descriptor and the headers, which they already hold. So the main job's keys, and all reshares, came in full. Now every member that has acknowledged all qualified dealers gets the short form. One whose own header is not among them verifies one signature, which binds the record to its descriptor.

**Retained records.** Every operator still copied each admission, first epoch, canceled enrollment and closed vault from two replicas, with a proof and a sync, and discarded it. That was quadratic in the pool, and linear in the closed vaults. Protocol version 6 indexes only administrators' actions, verdicts, credential links and backups. *Wrong guess:* that enrollments and activations were unused too. They make operators return lost links at once, so they stay.

**Superseded generations.** A wiped operator derived every generation of its keys. It now names the ledger size of its first batch, and replicas omit the generations that a reshare below that size has replaced. Three things limit this:

- The audit must omit the same outcomes, or it would rewind the stream. So the size is fixed and stored, instead of "whatever is superseded now".
- The reshare that removed the operator is still sent, because it carries the pin that governs the earlier shares.
- A generation in which the operator was a justification's recipient is still sent, because only it can convict those dealers.

An operator with an old disk, a replay and a reset still read everything. With three reshares of every key, a wiped operator receives a quarter of the outcomes after its first batch (`TestWipedOperatorSkipsSupersededGenerations`).

**Credentials** are unchanged. A reshare's request carries those of all new members, and decoding them is under 4% of an operator's time. Dealers could cache them, but a miss would add a round trip inside the time limit for dealings. Omitting those of members that stay is unsafe, because only the replicas vouch for the previous committee. Only dealers verify them, but in a repair nearly every member is one.

## Witnesses' messages

Acknowledgements and head reports have no budget at a replica, and need none. An acknowledgement is compared with at most 256 pending digests, which costs no more than a budget's lookup. A head report is processed once per request, and the transport limits an operator to 5,000 messages a second. A budget could instead drop the acknowledgements of an honest witness.

## Roofline

An honest key with 70% secp256k1, from the best timings of the primitives on one idle AMD EPYC core:

| work of one member | µs |
|---|---|
| 22 fixed-base products | 270 |
| The dealing's encoding, proof, shares and pads | 65 |
| Three signatures, and 1.5 verifications | 60 |
| The combination of pads, and the check of its share | 85 |
| Two messages received and answered, and one write of headers | 130 |
| **Total** | **610** |

That is 19 ms for 31 members. Witnesses add 2.4 ms at 310 keys a second, for 40 segments a second. The primitives take up to 1.8 times longer when all cores are busy, which makes the limit 21 to 38 ms.

## Result

`DURATION=5 scripts/measure.sh mixed` with 300 operators on 32 otherwise idle cores, in three alternating runs with at most 1% steal time. The later commit also has one round per session, signed pads and another limiter, so the gains are not only this entry's.

| | 3edc7299 | 7c54c4f3 |
|---|---|---|
| Operators' CPU per key, ms | 90; 85; 79 | 51; 51; 48 |
| All nodes' | 138; 130; 121 | 88; 87; 82 |
| Thousand keys an hour | 653; 670; 732 | 1,092; 1,097; 1,174 |

Operators are at 1.3 times the busy limit, and 2.3 times the idle one. Their profile under `accusation-flood` is now flat, apart from the fixed-base products at 27%. Next come syncs and file writes at 7%, allocation at 6%, and the runtime's monitor thread, which each file write wakes, at 3%. Garbage collection is 1%.

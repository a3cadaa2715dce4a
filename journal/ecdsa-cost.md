# The cost of an ECDSA signature and of its setups

[docs/ecdsa-protocol.md](../docs/ecdsa-protocol.md) specifies the result. The arguments below are a model's, and are not proofs.

## The problem

40 operators made 25 signatures a second at 1,135 ms of processor time each. 300 made 12, at 2,397 ms: their 100 keys need about 30,000 setups, of 30 ms each on a busy core. In a profile of a cluster with cached setups, SHA-256 and its call overhead took 33%, secp256k1 15%, the VOLE's arithmetic 14%, and the bit matrices 5%.

## Base OTs

**[A review](ecdsa-review.md) restored Masny-Rindal,** because the argument below is not a published result.

| option | variable-base products per setup | ms on a busy Xeon (build, answer, finish) | result |
|---|---|---|---|
| Masny-Rindal on ristretto255 | 256, and 512 hashes to the curve | 7.1 + 19.3 + 3.0 | Replaced, and restored |
| **Naor-Pinkas on Ed25519, with batched encodings** | 129 | 2.1 + 7.5 + 2.2 | Chosen, and withdrawn |
| The same on ristretto255 | 129 | About 15, by estimate | The library cannot batch its encodings |
| One 1-of-4 OT for two columns | 65 | About 7, by estimate | A peer could encrypt inconsistent keys. That needs another check with its own selective failure and evidence |
| The reverse direction from an extension | Half of any of these | Not built | Opening one pair's seed would open the other's, so it cannot serve the fresh pass |

### The argument for Naor-Pinkas

The sender i sends P[n] = a[n]·G + Δ[n]·T, for a random oracle's T. The receiver j sends b·G, and hashes b·P[n] and b·(P[n] − T). The rounds, the seeds, the openings and every state rule are unchanged.

- **A faulty j learns nothing of Δ from the setup.** P[n] is uniform whatever Δ[n] is. That also needs equal distributions of the *encodings*, so T is cleared of its torsion component. j's only message is one element, which fixes both keys of every column, so it cannot make a key depend on another bit. A simulator that programs T = t·G computes both keys. A torsion component of b·G is cleared before it meets a[n].
- **A faulty i gets at most one key of a column.** The two hashed elements differ by b·T, so asking the oracle for both solves the Diffie-Hellman problem for b·G and T. T depends on the pair ID, b is new for each setup, and each key hashes the setup ID, the column and the choice. So repeated or related points yield independent keys. P[n] = T only selects choice 1 with a known key. A torsion component of P[n] is cleared before it meets b, and keys hash the unique encoding.
- **What is lost.** With Masny-Rindal, a simulator reads Δ from the oracle queries that precede the Setup part. Here it learns Δ[n] only when i hashes a key, which i may postpone. So this is no endemic OT on its own, which is what SoftSpokenOT's theorem assumes.
- **Why that should not matter here.** Until it has checked Multiply, j sends only b·G, a salt, σ, M·β and a hash. Each σ[n] is masked by the expansion of a key that i never gets, M·β by the last 136 bits of β, and the hash can be programmed once i has asked for its keys. None of them depends on j's share, nonce or mask. Whatever Q is, μ covers pad(m, V[m]) of all 696 rows, so i must hash each V[m] to pass the check. A column whose key i has not hashed is 696 unknown bits of those rows. So by the time that ψ is sent, i has hashed one key of every column, and the simulator knows Δ. A setup from an exchange is no different, because each of its uses has that check.
- **Evidence.** A verifier rebuilds the accuser's half from its seed and compares digests, as before. Any seed yields matching keys, so an honest peer's message passes under every seed that reproduces the signed transcript.

From memory, Canetti, Sarkar and Wang (2020) prove the same OT sufficient for KOS with an added challenge and response, whose part the check of μ takes here. That paper was not available, and an auditor should compare it.

## Hashes

The pads and the columns were SHA-256 with a counter: three compressions for a pad, and four for a column. Each is now one permutation of TurboSHAKE128, four at a time with AVX2, from `cloudflare/circl`.

| option | ns per pad on a busy Xeon | result |
|---|---|---|
| SHA-256 | About 290 | Replaced |
| SHAKE128, four at a time | 221 | |
| **TurboSHAKE128, four at a time** | 104 | Chosen |
| The same without AVX2 | 460 | **The price:** other processors, such as arm64 under Linux, are slower than before |
| Fixed-key AES | About 60, by estimate | It replaces a random oracle by a correlation-robust hash |

**Soundness.** Both functions stand for a random oracle with the same inputs: a digest that holds the domain and the pair, a 128-bit secret, and the index. The input has a fixed length. The capacity of 256 bits gives 128-bit security, which the 128 bits of Δ bound anyway. TurboSHAKE128 has 12 of Keccak's 24 rounds, and is specified in RFC 9861. `@noble/hashes` computes the same outputs in the TypeScript checker. A pad is reduced only if its top 127 bits are set. That branch depends on a secret, but is taken with probability 2^−127.

KangarooTwelve for the digest of Q took 117 µs instead of SHA-256's 61.

## Arithmetic

These changes compute the same values as before.

- Sums of products keep seven accumulators of three limbs, instead of carrying through nine limbs. The gadget's weights and χ are reduced only in their sums.
- The transposition handles two sizes of squares per pass, and the check matrix uses six tables per pass, and words instead of bytes.

## Each change alone

The four steps of one cached pair (`BenchmarkPair`), on a busy Xeon, as the median of seven alternating runs. They fell from 1,391 to 908 µs.

| change | gain per pair, µs | method |
|---|---|---|
| The bit matrices | 86 | Reverted alone |
| The accumulators | 24 | Reverted alone, in a benchmark of the two loops. In the whole pair it is within the noise |
| TurboSHAKE128 | About 370 | The remainder |

The hashes alone (`BenchmarkRoofline`) fell from 673 to 473 µs per pair, or 200 ms per signature. That is the roofline of this protocol on that processor. A real signature costs 862 ms on 31 idle operators, one at a time, including the replicas' 54 ms and the coordinator's 130 ms. The profile is now flat: SHA-256 13%, Keccak 13%, secp256k1 about 16%, the VOLE's arithmetic 13%, and TLS, copies and the kernel about 17%.

## What failed, and what remains

- **Forwarding each product as it arrives** (commit 4e12046f, removed by ffac9665). The estimate was 10 ms of 90, from the gap between two rounds. In one run that chose at random for each of 97 signatures, the median was 79 ms with it and 76 ms without: the Accept round started sooner, and the Multiply round ended later. It did expose a lost request, if one arrived while a holder repeated an answer. A holder now queues it.
- **The p99 at two requests a second is 172 to 223 ms,** where a lone signature takes at most 98. With 31 operators of one thread each, overlapping signatures share most signers. Only less work per signer, or more operators, can shorten that.
- Not built, with estimates from the profile: reusing decoded points in the member's own verification (1.4%), one batch for a sender's 40 commitments (1.3%), and BLAKE3 for the digest of Q (4 to 8%, for another dependency).
- Fewer rows or components would cut every cost, but change the parameters of a composition that has no proof.

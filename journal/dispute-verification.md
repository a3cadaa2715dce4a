# What a disputed key costs the replicas

## Problem

Five 2-core replicas issue 81 to 94 keys a second with 10 liars among 300 operators, and the target is 170. These are the shares of their profile at d6917cf, with `selectively-silent` liars and 70% secp256k1:

| work | share |
|---|---|
| two verifications of 21 justifications | 31% |
| two combinations of pads | 17% |
| building the disputed key twice | 10% |
| the runner's validation of dealings and acknowledgements | 7% |
| messages, Raft, the store, the API, unanimous keys and garbage collection | 35% |

So the target needs three quarters of the dispute's cryptography to go. [Summed proofs](summed-proofs.md) would remove a quarter of it. **The changes below do not reach the target either.**

## Each change

`BenchmarkDisputedKey` is both replicas' cryptography for one absent member. Best / median of nine alternating runs on one thread of a busy machine, in ms:

| with | Ed25519 | secp256k1 |
|---|---|---|
| ce780b3 | 40.7 / 54.3 | 46.0 / 69.4 |
| [our own field for public points](public-field.md) (de19842) | 41.1 / 56.7 | 45.6 / 63.1 |
| and each signature once, with fewer allocations (bff7cb7, f05a872) | 34.9 / 52.0 | 39.7 / 52.8 |
| and decompression in that field (15c59d0) | 36.0 / 51.4 | 37.9 / 55.6 |

The last step is within the noise here; it serves the members. The allocations, and one batch of dealings on a busy runner (0e55da8), were not timed alone.

**Each signature once.** A runner verified 111 signatures when they arrived, and again in the key. A session now remembers up to 512 valid ones, by key, digest and signature, so the cache changes no result. Acknowledgements that have waited for the combination of pads share a batch. One invalid acknowledgement wastes that batch, about 1 ms, and all are then checked singly as before.

The runner also skips the aggregate proof of possession if it has validated every dealing in it. [replica-cost.md](replica-cost.md) kept that second pass as a safeguard. The second replica still verifies the aggregate, and both must sign the same record.

## Whole clusters

63c11a7 without and with all of these changes. 300 operators on 32 cores, alternating runs of 30 s with liars and 20 s without. The host withheld much of the time at first, and mostly more from the runs without the changes.

| workload | | thousand keys an hour | CPU ms per key | of which replicas | time withheld |
|---|---|---|---|---|---|
| 10 `selectively-silent` | without | 467; 582; 612 | 175; 155; 153 | 69.8; 62.2; 61.0 | 19; 13; 6% |
| | with | 504; 640; 741 | 158; 143; 135 | 58.6; 53.1; 49.2 | 19; 6; 0% |
| everyone honest | without | 802; 1,300; 1,430 | 83.1; 66.1; 63.4 | 20.0; 14.5; 13.8 | 26; 7; 1% |
| | with | 1,092; 1,526; 1,504 | 70.9; 59.5; 61.8 | 16.3; 12.4; 12.8 | 15; 2; 0% |

Between runs that lost the same share, the replicas take 13 to 16% less time with liars, and the rate is 1.04 to 1.08 times. Without liars they take 7 to 10% less, and the rate is 1.05 to 1.07 times. Separate machines were not measured.

## Not built

Gains are shares of the replicas' time, and computed unless stated.

| option | gain | reason |
|---|---|---|
| One sum for the justifications of several sessions | 3.5% for two, 5% for four (measured: 12 and 17% of that step) | It needs a queue in the runner and one in the verifier, each with about 15 arrivals a second, so batches stay near two. One liar's proof would delay other sessions |
| Eleven members verify in place of the replicas | up to 48% | Eleven times the work instead of twice, so shared cores lose. It would be a third mode, and liars among the eleven force the replicas back in |
| The coordinator sends the members the bodies, in place of the combination | 14% | Members then take 54 ms instead of 2. It pays only while the pool is idle and the replicas are not, which is another mode |
| Members sign the joint share of 21 dealers that the runner chooses first | 10% | A liar that deals and then stays silent changes the set, and costs more than today |
| Pad weights of 48 bits, from two replicas' VRFs | 6% | Another round trip, and an invalid share passes once in 2^48 attempts instead of 2^128 |
| A coordinator computes the combination, and replicas test it with short secret weights | 6% | The same loss of soundness |
| Dealers send partial sums of their equations, to shorten the replicas' scalars | 10% | The same, and the dealers spend more than the replicas save |
| Four mask commitments of 32 columns instead of 16 of 8 | 4% | A new format for both checkers, and provers lose as much |
| Our own bucket method on the library's vectorized Ed25519 additions | 2% | The library's takes about 100 ns per addition, and is within a tenth of the fewest additions |
| One replica signature for a batch of keys | under 3% of a unanimous key, under 1% of a disputed one | A new record format, as in [replica-cost.md](replica-cost.md) |

What remains is flat. The largest item is the library's sum of about 1,000 Ed25519 products, at 19%, and then the secp256k1 combination of pads, at 9%.

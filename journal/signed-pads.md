# Signed pads

## Problem

With ten faulty members, half of a key's 436 ms of CPU was verifiable encryption: 21 dealers prove, two replicas verify, and ten recipients audit. Tuning had been tried ([affine-batches](affine-batches.md), [summed-proofs](summed-proofs.md)). An absent member must be able to derive a share that nobody else can check, so the proof can only become cheap if that member has said something in advance.

## Options

| option | result |
|---|---|
| Pads that are linear in a few signed secrets, or a committed polynomial | On paper. They are independent only as often as they have coefficients, so nothing is precomputed less, and verification grows |
| A lattice PRF or an exponent VRF, with a proof per pad | On paper. Each needs a range proof or a circuit, which costs what the encryption does |
| The ledger assigns each session's pad | On paper. Three replicas could assign one twice, and learn differences of shares |
| **One-time pads whose commitments the recipient signs** | Built |

`BenchmarkJustifications`, in ms for 21 dealers and 10 recipients, on one thread of a busy Xeon, as Ed25519 / secp256k1:

| step | verifiable encryption | signed pads |
|---|---|---|
| Recipients commit | | 3.2 / 5.0 |
| Dealers justify | 82 / 95 | 1.2 / 1.2 |
| One replica verifies | 32 / 40 | 5.2 / 5.5 |
| Recipients audit | 3.4 / 5.2 | 1.2 / 1.1 |
| **Sum, with two replicas** | **150 / 180** | **16 / 18** |
| Record and recovery data, KB | 15.6 | 12.5 |

## What changed from the first design

That design was written on paper. It had one signature and one nonce per batch, dealers that recompute each batch's root, requests through the workers, and a mix of pads and encryptions within one justification.

- **One signature for many dealers' batches.** A verifier checked 210 signatures per key, 6 ms for both. It now remembers roots, and one root serves up to 1,024 sessions. So all dealers use the same relay.
- **The dealer computes no commitment.** It receives them, and signs only its receipt, which cannot convict it. A wrong commitment makes the runner ask for a signed justification, and only then does the dealer check. That reuses the rule for unsigned proofs, and saves 4.5 ms. It also makes the evidence one pad instead of a batch.
- **One nonce per process, and an index per stream.** A pad does not depend on its batch, so duplicate and overlapping deliveries are harmless, and a receipt needs 27 bytes for its pads instead of 170.
- **Pads for all recipients, or for none.** One missing pad already cost two thirds of the proof. Mixed sets would have split the recovery groups.
- **The record holds the sums of the differences.** As recovery data, their 320 bytes would have needed each recipient's confirmation and a release record.
- **A list of recipients.** If each dealer orders only after its own miss, 300 operators need over 1,300 keys to warm up (computed: 427 keys per factor e, and a dealer needs ten pads at once). With the list, a dealer's first miss orders for all recipients that others have met. A recipient is listed after a sixteenth of the pool has missed it: listing it at once would cost 390 ms per slow member in a pool of 3,000, against 60 ms for the encryptions (computed).
- **The reserve follows the delay, and not the use.** Doubling each batch would have computed 3.4 pads per used one in a run of 20 s.
- **No limit on registrations.** An operator already has only 288 rotations, and then one a day.
- **The runner verifies every encryption.** Skipping those that t others make unnecessary would exclude honest dealers after a restart. Ten colluders that encrypt cost a runner 19 ms, and themselves 43.

Rejected for 1.5% of a key's CPU: the verifier checks only the unweighted sum of the equations. Every share would be valid, but a faulty runner could then hide canceling errors from their victim for good. Using the weights of the members' combination has the same flaw, because dealers know them before they choose δ.

## What failed

- **The first warm-up collapsed.** The burst of first orders took longer than the 2 s after which all five replicas repeat an order, and 300 operators issued 1 to 16 keys a second for 6 s. Orders that no justification waits for now have 20 s, and a window of 512 pads per recipient. We had sized the work, about 40 CPU-seconds, but not its feedback.
- **One relay was too few for the warm-up.** On two-core replicas, the leader and another follower each relayed 630,000 pads again, so the relay had probably exceeded the timeout, then 10 s. The followers now share those first orders, by recipient. That is not measured on such machines.
- **Invalid pads went unreported.** A request to deal omits the exchange proofs, so the dealers of a new key did not dare to complain, and encrypted forever. The unit tests passed the proofs. A scenario ejected the cheaters only after 16 s, through a reshare.
- **Credit from receipts.** A dealer's credit first grew with the recipients in committed records. Under `withhold-answer` no record has any, and 20% of the CPU went to encryptions. Colluders that acknowledge after the justifications could have done that to every honest dealer. Every session now adds credit, and the list follows orders.
- **Ten dealers could make an operator offline,** by spending their credit on it: 17,000 pads a second, which is 40% of a core. Found by reading. A recipient now owes each dealer at most 256 pads.

## Attacks on the supply

Ten fixed faulty operators of 60, 8 s after 8 to 12 s of warm-up. One run each, on cores shared with other work, so the CPU times are rough.

| behavior | justifications without pads | CPU ms per key |
|---|---|---|
| `accusation-flood` | 1.8%, probably for slow honest members | 187 |
| `delay-pads` | 6.4% | 241 |
| `drain-pads` | 5.8%, including the drainers' own | 217 |
| `refuse-pads` | The refusers are offline | 135 |

Raising the reserve from twice to three times an order's demand left `delay-pads` at 6.0%. Each stream still learns the delay by itself, which takes several orders.

With 300 operators on 32 cores and ten flooders per committee, pads alone gave 1.23 times the keys (199,000 to 221,000 an hour against 123,000 to 178,000; three alternating runs of 15 s, 13% to 23% steal time). That was before the fixes of the warm-up, and on coordinators: 9% to 12% of the justifications lacked pads, and the last seconds ran 1.5 times as fast as the old version's.

## The worst cost

`TestSearchCostStrategies -strategy-count 120` runs random strategies of ten colluders against a busy cluster with pads, in one process and on Ed25519. None made an honest dealer encrypt, or excluded one. The median costs 1.13 times a flood.

| strategy | in the search | real processes, CPU ms per key |
|---|---|---|
| A flood | 1 | 207 |
| The earlier `worst-cost` | not run | 259 |
| Deal 10 ms after the bodies, and forge the acknowledgement | 1.38 | 299 |
| Deal 150 ms after them, so that every member checks ten bodies, and change the draft twice | 1.68 | 307 |
| Deal 240 ms after them, so that the replica shows ten unused dealings to every member | 2.05 | spoiled by other load |

The real runs are one each, with 60 operators on five shared cores. `worst-cost` now draws one of the last three. Late dealings, and no longer proofs, are the most expensive attack.

We did not replace the audit of unused dealings with a combination of pads. Its rate limit already holds it to about two cores for the whole cluster, and colluders that deal one at a time would move work from the members to the replicas. `withhold-answer` costs 1.13 times a flood (217 against 192 ms, 100 operators, one run each), of which the audit is a third.

## Roofline

CPU ms per key under a flood, with 70% secp256k1. The floor is computed, as the operations' count times the best time of each on idle cores. The profile is one run of 100 operators on eight shared cores, with approximate attribution.

| cryptography | floor | profile |
|---|---|---|
| 31 dealings of 22 products | 9 | 18 |
| Two combinations of 31 dealings, under 128-bit weights | 9 | 16 |
| Two checks of 210 pads | 5 | 12 |
| 210 commitments, their signatures and hashes | 4 | 10 |
| About 450 other signatures, and the proofs of possession | 9 | 20 |
| 31 shares derived | 2 | 6 |
| **Sum** | **38** | **82** |

That is 2.2 times the floor, but so is dealing, which is nothing but the primitive: busy cores are that much slower. Cryptography is less than half of the 180 ms. The rest is system calls, allocation, scheduling and storage.

The largest step left is for the verifier to test the runner's 21 combined points under 48-bit weights, instead of computing them. The same sums in the check of the pads take 3.3 ms against 6.9, so it would gain under 2%. We did not build it.

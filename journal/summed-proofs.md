# Verifying the sum of the proofs (rejected)

## Problem

With 10 liars among 300 operators, five 2-core replicas issue 81 to 94 keys a second, and the target is 170. Two replicas each verify 21 justifications per disputed key. That was 37% of their time before [affine batches](affine-batches.md), and 31% at d6917cf. The record stores only the sum of the ciphertexts, so one proof for that sum would do. A [cost model](replica-cost.md#the-sum-of-the-proofs-under-one-common-challenge) promised 4.5 to 6.5 times less.

Commit 0ecb0bb has a prototype of every role's computation, without messages, and ce780b3 removes it. Symbols are those of [cryptography.md](../docs/cryptography.md#verifiable-encryption).

## Construction

All dealers have one set of recipients. Each challenge is hashed from everything that all dealers have sent before it, receipts included.

| round trip | the runner sends | each dealer answers |
|---|---|---|
| 1, as today | the recipients | its receipt, S1 and S2, for one attempt |
| 2 | e, and x across curves | S3, or that rejection sampling failed. It then leaves the sum |
| 3 | u, v, and x on one curve | S4 |
| 4 | c | S5 |

A replica checks each dealer's w and y against their bounds. It adds all points, responses and commitments A_k, and checks the equations of a single proof on the sums, which works because they are linear. It still checks each dealer's pad commitments, on which a recipient's evidence rests.

That is three more round trips, not the two that we expected: T depends on v, which must follow S3. Committing to each l_b separately would merge rounds 3 and 4, for 18 more points per dealer (not built). A reshare weights its dealers, so it cannot use the sum.

## What the argument needs

No one has reviewed this section, because the figures below decided first.

- **Soundness.** An honest dealer's messages satisfy every equation exactly, so subtracting them leaves one proof for the sum of the liars in the subset. The argument for a single proof applies to it. The subset is chosen after a challenge, and only its liars matter, which multiplies the error by 2^10. Single ciphertexts are no longer proven, so no dealer can be left out afterwards without verifying the sum again.
- **Decryption.** Ten liars' responses add up to less than 10·2^K, which bounds their summed chunks as today. That holds only if the second replica knows that each honest S3 is its dealer's. Otherwise a lying runner moves range from honest dealers to liars, and the worst search takes 2.1 times as long. So every dealer must sign once more.
- **Zero knowledge.** An accepted w is uniform under any challenge, and the chance of a rejection does not depend on the chunks. But two answers for one mask reveal differences of subset sums of the chunks, and so the shares. A dealer must therefore keep masks only in memory, per runner, and erase them before it answers. That covers restarts, restored disks and a second process. It does not cover a cloned virtual machine, against which today's prover is safe, because it hashes its own challenges.
- **Non-malleability.** A lying runner would choose the challenges of many concurrent Schnorr proofs, which is the setting of the attacks on two-round multi-signatures. We found no attack, since each randomizer appears in one response under fresh weights, and no proof either.
- **The limit of 10 recipients, and pins.** The ciphertext leaves in round 1, so the dealer reserves its recipients there, as today. Pins are unaffected.

## Gain

21 dealers, with their pad commitments. Best / median of seven runs on one thread of a busy machine, in ms.

| shares and recipients | one batch, as today | the sum | ratio of medians |
|---|---|---|---|
| Ed25519, 1 | 10.5 / 14.8 | 4.4 / 6.2 | 2.4 |
| Ed25519, 2 | 12.2 / 16.0 | 4.5 / 6.8 | 2.3 |
| Ed25519, 10 | 26.9 / 34.1 | 7.6 / 11.2 | 3.1 |
| secp256k1, 1 | 10.2 / 14.3 | 3.6 / 5.2 | 2.8 |
| secp256k1, 2 | 12.8 / 17.4 | 5.0 / 7.6 | 2.3 |
| secp256k1, 10 | 33.0 / 44.6 | 14.9 / 21.5 | 2.1 |

The model had omitted the pad commitments. With 10 of 300, nine disputes in ten have one or two liars. The sum then saves 18% of the replicas' time, which is **1.22 times, or 107 keys a second instead of 88**, before its costs:

- **Messages.** The runner sends and receives 144 more. At 133 µs for both ends, they take 19 ms, and the two replicas save 18 ms. So shared cores gain nothing, and the runner pays about half of the saving back.
- **More provers.** An attempt passes with a probability of 0.84, and cannot be repeated. With one or two recipients all 29 or 30 dealers must start, where 21 prove today, and 1.4 to 3% of the disputes still fall short. Starting is 65 to 90% of a proof. Masks of 40 bits would need 24 or 25 dealers, but lengthen the worst decryption of one recipient eightfold. With five recipients 39% fall short, and with ten 99%.
- **Liars.** In 41% of the disputes the committee has a second liar. It can cooperate until round 4 and then stay silent, which is no evidence. If 21 others do not remain, every dealer proves again, and the dispute costs more than today. A runner could remember whom not to ask, but that is another estimator, and leaves still fewer dealers for rejections.

## Decision

Rejected: about 1.1 times for separate replicas after the messages, a loss on shared cores, and a prover with state that leaks shares if it is ever duplicated. [Cheaper verification](dispute-verification.md) gains about as much without a change of the protocol.

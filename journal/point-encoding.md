# Point encoding

## Problem

Edwards25519 has cofactor 8. Members, the referee and outside checkers must accept exactly the same points, and a torsion component must never reach a key. A member that checks every dealing decodes 31 × 21 = 651 commitments per key, so decoding is on the critical path.

## Measurements

`go test ./internal/crypto/group -run '^$' -bench . -cpu 1`, AMD EPYC. Microseconds, best and median of five alternating runs.

| operation | best | median |
|---|---|---|
| Edwards decompression | 3.03 | 4.41 |
| the same with the canonical and identity checks (`DecodePoint`) | 3.51 | 3.76 |
| subgroup check | 27.3 | 38.9 |
| Edwards compression | 2.79 | 3.96 |
| ristretto255 decoding | 3.29 | 4.47 |
| ristretto255 encoding | 3.25 | 4.49 |
| Edwards curve-equation check of uncompressed coordinates | 0.17 | 0.27 |
| secp256k1 decompression | 6.04 | 7.42 |
| secp256k1 uncompressed decoding | 0.29 | 0.40 |

The machine's speed varied by 1.6 times between runs, so only the best column compares rows.

## Subgroup checks, ristretto255 or cofactor clearing

| option | 651 points (computed from the best column) | way to an RFC 9591 key |
|---|---|---|
| decompress and check the subgroup | 19.7 ms | none needed |
| ristretto255 | 2.1 ms | needs the Edwards point inside a ristretto element, which curve25519-voi does not export |
| cofactor clearing: a wire point W denotes 8W | 2.3 ms | three doublings |

Subgroup checks cost nine times more than either alternative. The other two are equal within the noise. Cofactor clearing won because the issued key must be an ordinary Ed25519 key, and because a second verifier needs nothing beyond RFC 8032 decompression. Only these primitives were measured for ristretto255; the protocol was not built on it.

Points stay in memory as W, so decoding does not even pay for the three doublings. The costs are elsewhere:

- An element has eight wire encodings. Pads and Chaum-Pedersen challenges hash the unique public encoding.
- `Multiply(s, W)` computed as s·W would show s mod 8 in the torsion of the result, to whoever chose W. It computes (s/8)·(8W) instead, and so do the tables. `TestSecretProductsHaveNoTorsion` checks this.
- Decoding a public key needs a multiplication by 1/8. It doubles as the subgroup check, since 8·(P/8) = P only in the subgroup: 27.7 µs for both.

## Compressed or uncompressed

Uncompressed points decode 20 times faster on both curves, saving 3.3 µs per Ed25519 point and 5.8 µs per secp256k1 point, and cost 32 more bytes each. We kept compressed points:

- A key record has 52 points (21 commitments, 31 constant terms) and 31 more in its aggregate proof. Uncompressed, it grows by 2.7 KB, against a budget of 10 KB of which it already uses most.
- curve25519-voi has no constructor from coordinates. filippo's library has one, but no precomputed tables for other points and no AVX2 arithmetic.
- The joint check removes most decoding: a member then decodes 21 points per key instead of 651, and the saving falls from 2.2 ms to 0.07 ms.

## Hints: uncompressed points without a format change

After the joint check, a key still took 1,302 square roots, half in the coordinator and half in the members: a sixth of its computation. Messages now carry the omitted coordinates as unsigned *hints*, 672 bytes beside 21 commitments. The receiver checks the curve equation and the parity, and computes the square root if a hint is wrong or missing. Signed bytes, the ledger and the set of valid points are unchanged, and an outside checker never sees a hint.

`BenchmarkUnanimousSteps`, µs, best of 15 to 21 alternating runs. `Receive` runs 31 times per key.

| hints | coordinator (`Combine`) | member (`Receive`) | per key |
|---|---|---|---|
| secp256k1, both directions (c8a6eac) | 9,329 to 5,576 | 284 to 171 | 7.2 ms less |
| Ed25519, coordinator to members (d0b3aa6) | 3,600 to 3,614 | 136 to 96 | 1.2 ms less |

curve25519-voi neither shows nor accepts coordinates. The coordinator therefore decodes the joint commitments once more with filippo's library, and a member evaluates them in that library and converts only the result.

An Ed25519 dealer sends no hints, because each would cost it the square root that it saves the coordinator. Dealing with filippo's library would give free hints and one shared inversion, but its fixed-base multiplication takes 13 µs against 7.3. That is about 70 µs more per dealer, to save the coordinator 60 (computed, not built).

Commit d221e0b later replaced both arrangements by direct access to the coordinates: see [process-overhead.md](process-overhead.md).

## A mistake

`DecodePoint` refuses the identity, which is right for a dealer's commitment. The stored sum of several dealers' ciphertexts used the same decoder. Two colluding dealers can pick randomizers r and −r, pass verification, and make the sum undecodable, locking a recipient out of its share. Sums now go through `pve.DecodeSum`; `TestCancelingRandomizersDecrypt` is the regression test.

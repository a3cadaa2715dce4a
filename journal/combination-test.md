# Testing the members' combinations

> **Superseded in part** by [sparse-weights](sparse-weights.md): the sets from which the secret weights are drawn.

## Problem

Each member signs P(i), its pads under 128-bit weights w(d) that are hashed from the headers. The runner and the verifier each computed all P(i) from the dealings: 651 products of 128 bits, twice. That was 15% of an honest key's CPU time, and 9% under a flood.

The weights cannot be shorter. Dealers and a faulty runner can search for hashes offline.

## Options

| option | result |
|---|---|
| The runner computes, and the verifier tests its 21 points under secret weights | Saves a quarter (computed) |
| The runner draws short weights after the dealings | The verifier cannot trust them. A joint draw adds a round trip, and fails when the verifier is replaced |
| Members reveal the scalar of P(i) | Each other list of headers reveals another combination of shares, and 11 of them the key |
| One sum over all 651 points, with a secret weight per member | Every weight then has 256 bits: 26,000 additions against 21,000 |
| **Members send P(i), and both workers test them under short secret weights per coefficient** | Built |

`BenchmarkCombinePads`, one worker, best of five on a busy Xeon, in ms:

| | Ed25519 | secp256k1 |
|---|---|---|
| The test | 2.6 | 2.4 |
| The test's preparation, and then the exact computation | 6.7 | 6.8 |

The exact computation alone is about 4.8 ms. A member that sends a wrong P(i) forces it on the runner, but not on the verifier, which sees only accepted ones. So the two together never take much longer than before.

## Why it is sound

Let Cₖ = Σ w(d)·Aₖ(d), and c(i) = Σ w(d)·c(d, i). The correct P(i) is c(i)·G - Σ iᵏ·Cₖ. For m >= t members, let e(i) be the correct value minus the claimed one.

1. The worker draws ρₖ for k < m, and solves Σ r(i)·iᵏ = ρₖ. The indices are distinct, so r is unique.
2. It compares Σ r(i)·(c(i)·G - P(i)) with Σ ρₖ·Cₖ, over k < t. The difference is Σ r(i)·e(i).
3. Interpolate e by a polynomial with m coefficients Eₖ. The difference is then Σ ρₖ·Eₖ.
4. If any claim is wrong, some Eₖ is not the identity. The group has prime order, so at most one value of that ρₖ passes, whatever the others are. Each ρₖ is uniform among at least 2^48 values.

The right side is Σ w(d)·(Σ ρₖ·Aₖ(d)), so the 651 points meet only 48-bit weights, and 31 sums the long ones.

- **Secrecy of ρ.** The first t weights are drawn before the claims arrive, and serve a session's later tests. A test that passes on correct claims reveals nothing. After the first failure there is no other test. So a session gives an attacker one guess, or one per message if it guesses right. The sums run in variable time, and their duration depends on the length of one addition chain for all weights, which says nearly nothing about a chosen linear relation among them.
- **Binding.** The basis signs the bytes of P(i), so a runner cannot replace an honest member's claim. The claims of faulty members can cancel that member's error only with knowledge of r.
- **No framing.** A failure refuses nobody. The exact values then decide each member alone.
- **secp256k1** takes ρ = a + b·λ with halves of 24 bits, which shortens the chain by 12%. Two pairs give the same scalar only if their difference is in the lattice of λ, whose shortest vector has 128 bits. The check of signed pads uses the same weights.

The tests plant an error in each coefficient of e, and try every subset of members with two victims of canceling shares.

## Other batches

- **Signatures and proofs of possession** used weights of 128 bits. Fresh secret ones need only 64: each attempt costs a message to the verifier, and passes with a probability of 2^-64. The aggregate proof in a record keeps its hashed weights.
- **The verifier** checked the record's aggregate proof, and that the joint constant term is the sum. It now checks the single proofs in a batch, like the runner. Valid proofs aggregate to a valid one, and it computes the sum itself.
- **Hints** now come with each signature's and proof's R, which saves both workers 280 square roots per key. A hint is accepted only if it satisfies the curve's equation and the encoding's sign, and otherwise the point is decompressed. To have them, we compose signatures ourselves, from the same hashes as RFC 8032, so the bytes are those of `crypto/ed25519`.

## Lagrange weights

A reshare's sum of commitments used 256-bit weights, twice: 6.8% of its CPU time. With the largest index n and the missing ones m, the weight of i is ±binomial(n, i)·Π(m - i), divided by Πm. So the 651 points take signed integers of 29 bits, or about 62 with ten absent dealers, and only the 21 sums take the common factor. That is the same group element, and now takes 1.8%. Tables of factorials and small inverses also remove the inversion from every other use of the weights.

## Not built

- **One pass for this test and that of the signed pads.** The first has its dealers' weights fixed by the members, and the second its coefficients' weights by the recipients' indices. The pads could use w(d), but dealers know that before they choose their differences.
- **A chain over the curve's six units** takes 232 additions per sum of 21 points in a simulation, each with a further multiplication in two of three cases. The halves above gain nearly as much with the existing chain.

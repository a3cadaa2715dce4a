# Encryption across curves: construction and argument

## Problem and options

Most keys are on secp256k1, where a justification for ten recipients took 11.6 ms to prove and 3.5 ms to verify, against 3.0 and 1.3 ms on Ed25519. [disputed-key-arithmetic.md](disputed-key-arithmetic.md) has the gain of this change.

| option | outcome |
|---|---|
| Stay on secp256k1, with affine additions that share inversions | No gain: the only library that exports a constant-time field needs 56 ns per multiplication, so six cost as much as a projective addition |
| Commit to all 110 chunks and 128 masks on secp256k1 too, and check the responses w on both curves | Needs no new response, but 238 short products on secp256k1 and a second Schnorr proof. Not built |
| **Eleven wide responses, one per chunk index** | Chosen: one product on secp256k1 and eleven on Ed25519 per attempt, and 406 bytes |

From protocol version 3, a secp256k1 share is therefore encrypted in chunks on Ed25519. The base scheme is "Verifiable encryption" in [cryptography.md](../docs/cryptography.md), whose symbols this text uses. The link is a batched form of the equality proof across groups of Chase, Orrù, Perrin and Zaverucha (ePrint 2022/1593): one integer response is checked in both groups, and a range proof rules out wrapping.

## Construction

Ed25519 has the generator G and the order ℓ > 2^252. secp256k1 has G' and q.

**Statement.** A label, commitments A_k on secp256k1 to a polynomial f, with F(n) = f(n)·G', and N ≤ 255 recipients with distinct indices n_i and **Ed25519** keys P_i = d_i·G. These are the encryption keys that operators already register for Ed25519 sessions, with proofs of possession; they are not the exchange keys. As before, j is in 0..10, a in 0..15, b in 0..7, M = N·11·(2^24 − 1) and K = bitlen(M) + 9 ≤ 45. H_0..H_8 are the base scheme's Ed25519 generators, and H_9 is the next one of that sequence.

The transcript has the domain `keyforge/v1/pve/cross-curve` and the curve ID 1. X is the base scheme's four fields. Every point but L is on Ed25519.

1. **S1** = R_j, C_ij, unchanged: R_j = r_j·G and C_ij = r_j·P_i + s_ij·G, where s_ij are the base-2^24 digits of the integer f(n_i) in 0..q−1.
2. **S2** = V_0..V_15, L. Draw σ_ab below 2^K, scalars β_a, and **link masks** μ_0..μ_10 below 2^248. Let μ_11..μ_15 = 0.

       V_a = Σ_b σ_ab·H_b + β_a·H_8 + μ_a·H_9
       L   = (Σ_j 2^(24j)·μ_j mod q)·G'

3. expand(H(X, S1, S2), 176·N + 16·N) gives the bits e_ijab as before, and then N integers x_i of 128 bits.
4. **S3** = w_ab, y_0..y_10, computed over the integers. Each y_j takes exactly 31 bytes, big-endian, so it is below 2^248.

       w_ab = σ_ab + Σ_ij e_ijab·s_ij
       y_j  = μ_j + Σ_i x_i·s_ij

   Unless every w_ab is in M..2^K − 1 and every y_j is in 2^160..2^248 − 1, repeat from step 2 with fresh σ, β and μ.
5. u_0..u_15, v_0..v_8 = weights(H(X, S1, S2, S3), 25), and modulo ℓ

       g_ij = x_i·u_j·v_8 + Σ_ab e_ijab·u_a·v_b

6. **S4**, c and **S5** are the base scheme's Schnorr proof with one more witness, τ_9 = Σ_a u_a·μ_a. So U = Σ_(b=0..9) l_b·H_b, T = Σ k_i·P_i − (Σ_(b=0..7) v_b·l_b + v_8·l_9)·G, and h_9 = l_9 + c·τ_9.

**Verification.** The length is exact, everything decodes (no point is O), every w_ab < 2^K, and both equations hold:

    secp256k1:  (Σ_j 2^(24j)·y_j mod q)·G' = L + Σ_i x_i·F(n_i)                         (link)
    Ed25519:    Σ_i λ_i·Q_i + λ_N·Q_mask + Q_plain = O

    Q_i     = c·Σ_j g_ij·R_j + D_i − z_i·G
    Q_mask  = c·Σ_a u_a·V_a + U − Σ_(b=0..9) h_b·H_b
    Q_plain = c·(Σ_ij g_ij·C_ij − (Σ_ab u_a·v_b·w_ab + v_8·Σ_j u_j·y_j)·G)
              + T − Σ_i z_i·P_i + (Σ_(b=0..7) v_b·h_b + v_8·h_9)·G

In short: the 11 link equations are a ninth column of the mask matrix, and replace the sharing equations in Q_plain. A batch sums each curve's equations separately, under 128-bit weights hashed from all statements and encodings. Only single equations convict.

## Soundness

Claim: if a proof verifies, there are integers s_ij in (−2^K, 2^K) with C_ij − d_i·R_j = s_ij·G and Σ_j 2^(24j)·s_ij ≡ f(n_i) mod q. The prover may know every d_i. The assumptions are the base scheme's: a random oracle, and no known relation among G and the H_b on Ed25519. Nothing is assumed about secp256k1. Errors are per hash query.

S1 fixes residues s_ij mod ℓ. S2 fixes m with L = m·G'.

**Step 1: the Schnorr proof (as in the base scheme).** λ is drawn last, so each Q is O except with probability 2^−128. Two values of c give ρ_i with Σ_j g_ij·R_j = ρ_i·G, an opening τ of Σ u_a·V_a, and, after Σ ρ_i·P_i cancels,

    Σ_ij g_ij·s_ij + Σ_(b=0..7) v_b·τ_b + v_8·τ_9 ≡ Σ_ab u_a·v_b·w_ab + v_8·Σ_j u_j·y_j   (mod ℓ)

Sixteen independent vectors u give an opening (σ_ab, β_a, μ_a) of each V_a, in residues of any size. An algebraic prover supplies it directly. A second opening, under this or any other challenge, is a relation among the H_b. So S2 fixes σ and μ mod ℓ, and τ is their combination under u.

**Step 2: separating the equations.** With y_a = 0 and s_ia = 0 for a > 10, that equation is

    Σ_ab u_a·v_b·(σ_ab + Σ_ij e_ijab·s_ij − w_ab) + Σ_a u_a·v_8·(μ_a + Σ_i x_i·s_ia − y_a) ≡ 0

Each bracket has its own monomial of degree 2 and is fixed before u and v. By Schwartz-Zippel all are zero mod ℓ, except with probability 2^−127.

**Step 3: range (unchanged).** If some s_ij has no representative in (−2^K, 2^K), then in each repetition at most one value of its bit leaves w_ab in 0..2^K − 1, whatever σ_ab is. That passes with probability 2^−128, for any x. From here on s_ij is that representative, which S1 alone determines, and s_i = Σ_j 2^(24j)·s_ij is an integer.

**Step 4: link.** Suppose that s_i ≢ f(n_i) mod q for some i. Fix S1, S2 and every other x. Suppose that two values x_i ≠ x_i* have responses y and y* (under any bits e) that satisfy step 2 and the link equation. Let Δ = x_i − x_i*. Then μ_j cancels:

    y_j − y_j* ≡ Δ·s_ij   (mod ℓ)

The left side is below 2^248 in magnitude, and the right below 2^(128+45). Their difference is below ℓ, so they are **equal as integers**. No bound on μ_j is needed, nor any relation between μ and m. Hence Σ_j 2^(24j)·(y_j − y_j*) = Δ·s_i. Subtracting the two link equations shows that the same sum is Δ·f(n_i) mod q. As 0 < |Δ| < 2^128 < q and q is prime, s_i ≡ f(n_i): a contradiction. So at most one of the 2^128 values of x_i passes.

Steps 3 and 4 are exclusive cases of a property of S1, so e and x can come from one hash, and that round's error is 2^−128. The rounds' errors are those of the base scheme: 2^−128, 2^−127, 1/ℓ and 2^−128.

## Decryptability

The ciphertext and K are those of the base scheme on Ed25519. In a sum over D ≤ 2^16 dealers, chunk j is the **integer** Σ_d s_dij in (−D·2^K, D·2^K). That interval is far shorter than ℓ, so the search finds this integer and no other. The recipient computes Σ_j 2^(24j)·(chunk j) **modulo q**, from signed integers and never from residues mod ℓ, and gets Σ_d f_d(n_i). A cheater's s_i may be negative or exceed q; only its residue matters. Sums may contain O, as before. Reshares keep one ciphertext per dealer and apply Lagrange weights after decryption. The recipient still checks the share against the recorded commitments.

## Zero knowledge

Given the statement, S1 and the challenges, a simulator draws V_a uniformly, w_ab uniformly in M..2^K − 1, y_j uniformly in 2^160..2^248 − 1, and z and h uniformly. It solves the link equation for L, and the Q for D_i, U and T.

This is the distribution of an accepted attempt. An honest Σ_i x_i·s_ij is in 0..2^160 − 1, since N < 2^8. So each y_j of the accepted interval comes from exactly one μ_j, and the probability of acceptance, 1 − 2^−88 per j, does not depend on the chunks. The same holds for w. V_a is uniform and independent of all masks because of β_a. L is the only point that satisfies the link equation, so it is a function of public values, although it is not a hiding commitment. Rejected attempts are never sent, and V gives each hash input fresh entropy, so the oracle can be programmed. L = O, which would not decode, has a probability near 2^−256.

## Secrecy, and one key for both curves

With the proof simulated, what remains is the base scheme's multi-recipient ElGamal on Ed25519, under keys with proofs of possession. A secp256k1 share therefore rests on DDH on Ed25519. That is stronger than the computational Diffie-Hellman assumption that it already needs there, because every ordinary share is encrypted with a pad from the Ed25519 exchange keys.

P_i now receives ciphertexts from sessions on both curves. They have one form and fresh randomizers, so this equals more sessions under one key. The domains differ, and the label binds the session context (curve, version, keys), the dealer and the receipt, so no proof transfers. To embed another dealer's R_j, a prover must know Σ_j g_ij·r_j for weights drawn afterwards, as before. The rule that an operator decrypts only recovery data that a certified record names is needed as before, and for Ed25519 sessions it now protects secp256k1 shares too.

## Scope

The descriptor alone selects the scheme: curve secp256k1 and version ≥ 3. Its members' encryption keys are then the Ed25519 ones; a 33-byte key does not decode, so such evidence is refused and convicts nobody. The dealer's signature binds the context, so an honest proof is never judged under the other scheme. Versions 1 and 2 keep the base scheme for evidence and recovery data. In a reshare, the dealers' entries are those of the previous descriptor, whose version the descriptor does not carry. Nothing is encrypted to those keys, so a dealer accepts either of its own. A recipient accepts only the key of the session's version.

The prover computes y_j with constant-time scalar arithmetic mod ℓ (the value is below 2^249, so nothing wraps), and μ_a·H_9 and L with constant-time multiplications.

## Review

A second model reviewed this argument before any code existed. No cryptographer has, and the code had no such review. It found no break, put the total error near 2^−126 per hash query for an algebraic prover, and set seven conditions.

| condition | tests |
|---|---|
| A version 2 key is reshared at version 3. The first draft called the dealers' encryption keys unused, but a dealer compares its own, and would have refused | `TestSecp256k1KeyOfVersion2IsRecoveredAndResharedAtVersion3`, `TestRecipientNeedsTheEncryptionKeyOfItsVersion` |
| The descriptor's version selects the scheme, never the cluster's | the same, and the evidence vectors `secp256k1-version-*` |
| L is hashed before x, and y before u and v | `TestChallengesDependOnTheLink` |
| Both curves read y from the same 31 bytes | `TestEncodingMatchesVectors`, and the TypeScript checker |
| Both equations decide, singly and in a batch | `TestEachCurveRejectsAnIncorrectLink` |
| Every attempt has new masks and both rejection tests. One μ under two challenges would reveal a share | `TestEveryAttemptHasNewMasks`, `TestProverDiscardsResponsesOutsideTheHidingRange` |
| Decryption adds up signed integers modulo q | `TestOversizedAndNegativeChunksDecrypt`, `TestSharePlusItsGroupOrderDecrypts` |

It also named an inherited risk. Sums carry no proof, so if every verifier of a record lies (two replicas, or the leader at version 2), they can embed an old ciphertext and use the recipient's success or duration as a comparison oracle. Ed25519 sessions now expose secp256k1 shares to that too.

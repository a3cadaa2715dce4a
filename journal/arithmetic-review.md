# Review of the faster arithmetic

A language model that had not written the code reviewed [the arithmetic of a flooded key](flood-arithmetic.md), from 69e17184 to 1dcb6280. It found no wrong result for valid arguments, and reverted nothing.

## Findings

| finding | result |
|---|---|
| [A recovered panic left terms in a pooled sum](bugs/panic-leaves-terms-in-pooled-sum.md) | Fixed. No known input causes the panic |
| The successors of `TestRandomWeightsAreFreshAndUseEveryBit` were weaker. They checked signs and units only on sets of three digits, so two mutants that fix the later signs passed every test of the weights | `TestWeightsUseEveryPositionAndDigit` uses the product's sizes, and fails for both |
| `TestNonAdjacentFormsSumToTheirInteger` replaced `TestNAFTermsSumToTheirWeight` | It is stricter: three widths, and the digits' spacing |
| [Sparse weights](sparse-weights.md) said that a duration shows only the number of occupied positions. It also shows the highest position of a sum, and the memory accesses show every digit | The entry is corrected. The earlier weights were used in variable time too. The bounds assume that no attacker observes the verifier's caches |
| An Ed25519 `MultiplyMany` of 8 to 399 points ignores surplus scalars, where the library panicked | Unchanged. The interface requires equal lengths |

## What was read

The changes to `internal/crypto`, the hints in `internal/spec/protocol`, the callers of the random weights, circl's field with its assembly, and curve25519-voi's VRF and Elligator 2.

- **Scalars and the secp256k1 field.** The bounds of [plain scalars](plain-scalars.md) and of the reduction hold.
- **Weights.** The four sets have 2^48.10, 2^48.08, 2^64.38 and 2^64.23 elements, and the argument that they differ modulo the order holds. Each Ed25519 comparison ignores the torsion component, so an error is an element of the prime-order group, and an even weight cannot cancel it.
- **The VRF.** Release 0.5.0 calls the same version of the library, which still judges every proof that our equations refuse. So only a false acceptance could split the replicas. For a key of prime order, ours hashes the same curve points as the library, and it accepts a subset of the library's encodings.
- **Hints.** A hint is used only if it completes the encoding to the point that decoding returns. The new hints are in no digest and no stored encoding.

## What was tested

The tests were written for this review, and are not in the repository. Their limbs are 0, 1, all ones, powers of two and the moduli's own, and their values lie near multiples of the moduli. Some operands were solved for such a result, and results aliased operands. Nothing differed.

| subject | reference | cases |
|---|---|---|
| Scalars, their reduction and decoding | `math/big` | 500,000 per group |
| The secp256k1 field; circl's field, with operands up to 2^256 - 1 | `math/big` | 700,000 each |
| Ed25519 formulas with unreduced coordinates and torsion; on a sample, products, tables and sums of up to 400 points | `filippo.io/edwards25519` | 10,000 |
| Ed25519 decoding, also non-canonical and of small order, with 7 true or false hints each | curve25519-voi | 40,000 |
| secp256k1 decoding, with 4 hints each | dcrd | 20,000 |
| secp256k1 sums and rows of equal, opposite and zero points, and their images under λ | dcrd, from the logarithms | 1,400 |
| Elligator 2, also for u = 0 | `math/big`; curve25519-voi | 3,000; 20,000 |
| VRF proofs and outputs | curve25519-voi | 1,500 |
| VRF verdicts, with torsion in the key, Gamma, U and V, and with s + q | curve25519-voi | 6,000. It accepted 2,046, of which 328 had torsion in Gamma |
| Batches of signatures with false hints, and the encodings that only ZIP 215 accepts | curve25519-voi | 700, of which 400 were valid |

That was amd64 with ADX and AVX2. The tests also passed with `purego`, on 386, and on arm64 under QEMU, with a tenth of the group's cases. Those of the group passed on amd64 without ADX and AVX2 too.

**Constant time.** Valgrind's memcheck ran an amd64 build with the secrets marked as undefined. It covered scalar arithmetic, every kind of secret product, the encodings, `Sign` and `ProveVRF`. A variable-time sum was the control, and was reported. Otherwise only these depended on a secret:

- the range checks of `Invert`'s conversions, which always pass;
- an encoding's tests of whether z is 0 or 1, which show the identity or a decoded point;
- the slot of the VRF's output cache, which is 12 bits of the proof, as that of the proofs' cache already was.

## What was not checked

- Constant time on other architectures, in circl's ADX code (which was only read), or of single instructions.
- Whether copies of secrets stay in memory.
- A replay of one ledger by the programs of both releases. The comparison was with the library that 0.5.0 calls.
- The policy epochs of approvals, which are in the same range of commits and are no arithmetic.
- Nothing here is a proof. A rare carry that neither the reading nor these operands reach would remain.

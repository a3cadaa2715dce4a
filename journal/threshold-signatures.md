# Threshold signatures: one core for RFC 9591 and BIP 445

> **Superseded in part** by [schnorr-signing-cost](schnorr-signing-cost.md): partial signatures are now verified in batches.

## Problem

Signing needed 21 exported shares. Operators should sign instead, 500 times a second on 32 cores: 64 ms of CPU per signature, transport and ledger included. An invalid partial signature ejects its author, so its verification must never convict an honest signer.

## Decisions

- **One core.** Both schemes compute `z = ±(d + ρ·e) ± c·λ·s`. They differ in nonce derivation, binding factors, the challenge, point encoding and final verification, which form the `ciphersuite` interface.
- **A key is its Feldman commitments.** BIP 445 takes a list of public shares and checks it by interpolation. Public shares derived from the commitments cannot be inconsistent. Decoding the commitments at every party costs up to a third of the total (below).
- **Signers receive every nonce.** BIP 445 sends them only the sum. The sum does not show which nonce a signer used, so a coordinator could present an honest partial signature beside another nonce.
- **Nonces are wire points.** RFC 9591's encoding would cost a subgroup check for each of 42 points at each party. Hashes use the public encoding and comparisons use elements, so a torsion component changes no result.
- **Three verdicts.** A malformed session is refused, and convicts nobody. A signer builds the session with the verifier's code, and releases only a partial signature that this code accepts.
- **Canceling nonces.** On secp256k1 the last signer can make both nonce sums the identity. BIP 445 then uses G as the group nonce, and honest partial signatures stay valid. On Ed25519 each signer has its own binding factor, so cancellation fails.
- **A secret nonce is a channel with one value.** A `used` flag would be copied with its struct, and `fmt` ignores the `Format` method of an unexported field. A channel delivers once across copies and goroutines, and prints as an address. The scalars are overwritten; temporary copies in hash states and on the stack are not.
- **No deterministic signing.** BIP 445's `DeterministicSign` is safe only for the last signer, and is not implemented.
- **Addresses** use btcd's `bech32` and `base58` packages, version 2.0.0, since 2.0.1 needs a later Go release.

## Measurements

21 of 31 on one thread of a shared machine, three runs alternating with `@noble/curves` 2.5.2:

```sh
go test ./internal/crypto/frost -run '^$' -bench . -cpu 1 -benchtime 300ms
cd interop && npx tsx signing/noble-benchmark.ts
```

| ms per signature, all roles | ed25519 | secp256k1 |
|---|---|---|
| without hints | 11.6, 10.7, 11.3 | 17.0, 17.7, 23.4 |
| with hints beside the nonces | 9.0, 8.2, 8.9 | 12.0, 12.7, 16.8 |
| with hints and a decoded key | 7.7, 7.1, 9.0 | 8.7, 8.2, 12.2 |
| noble | 1729, 1813, 2467 | 460, 450, 462 |
| noble divided by the second row | 193, 220, 277 | 38, 35, 28 |

Go draws 31 nonces, verifies each signer's own partial signature and applies the Taproot tweak; noble draws 21 nonces and has its key packages prepared. Go's figure is elapsed time on one thread, and noble's is process CPU time. At 500 signatures a second the second row needs 4 to 9 cores, so batch verification and shared Lagrange weights were not built. One partial signature verifies in 60 to 83 µs on Ed25519 and 176 to 246 µs on secp256k1.

## Published vectors

The complete BIP files were run from outside the repository. `standards_test.go` keeps a few values.

- RFC 9591: the Ed25519 vector, from its randomness to its signature.
- BIP 340: all 19 cases, as verification. There is no single-party signer.
- BIP 445 0.14.1: all 82 valid cases and 12 invalid partial signatures. Of 96 error cases, 57 are refused, two of them for another reason than the vector's. The other 39 corrupt an input that this interface lacks: the public share list, the aggregate nonce, the committee size or a separate list of tweak modes. The files for `DeterministicSign` and `ValidateThresholdInfo` were not run.

BIP 445 is a draft, and version 0.13.0 changed the hash of the binding factor. Recorded evidence depends on that hash, so following a later change needs a new protocol version. Final signatures are BIP 340 signatures under any draft.

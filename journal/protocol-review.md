# Review of the protocol

> **Superseded in part** by [two-verifiers](two-verifiers.md): trust in the leader's checks of a dispute.

Status: **model-reviewed**. A language model that had not written the code read `internal/crypto/pve`, `internal/crypto/vss`, `internal/spec/protocol`, `internal/session/dkg` and the Ed25519 half of `internal/crypto/group`. It is not an audit or a proof, and no cryptographer has read the code.

## A second checker first

`interop/checker` was written from the three specification pages before any Go file was opened. It agreed with all 127 vectors on its first run. The pages had no error, but needed guesses that are now stated: two different hashes are called H, which list holds a reshare's keys, when an empty body counts, what an undecodable complaint proves, the width of the open index, and JSON's encoding and escapes.

Both checkers then received 935 variants of three vectors: each field removed or replaced by other types, escapes, a byte order mark, deep nesting and trailing characters. They agreed on all of them. That was a single run, and is not in the test suite.

## Faults found

Each has a regression test that fails without its fix.

**One replica could learn honest operators' pair keys.** A new key's descriptor needs one replica's signature and has no credentials. That replica could list its own signing keys with honest operators' exchange keys, and deal invalid shares. The victim's complaints reveal the static Diffie-Hellman secrets that it shares with those operators, and so its pads in every key of those epochs. Repeating this for t members yields an existing key from the ledger's ciphertexts. The proofs of possession that prevent this were checked only by the referee, at registration. A member now verifies the dealer's proof before it complains.

| option | outcome |
|---|---|
| Credentials in every descriptor | Adds admissions and three proofs per member to every request |
| The proof inside `Member` | Changes the context, and so every signed format |
| Fetch the proof when it is needed | Adds a round trip inside the complaint window |
| 64 unsigned bytes per dealer beside the descriptor | Chosen. They are verified only before a complaint, and omitted from version 2's unanimous case |

**A cheater could displace the evidence against it.** The leader kept one verdict proposal per culprit in flight, and discarded other evidence when that proposal was rejected. Evidence against oneself under another cluster ID passes `Judge` and is rejected by the ledger, so a stream of it could postpone an ejection and mark the honest accuser as discredited. Evidence is now queued per culprit, within the sender's limit.

**Members accepted the leader's combination check in a reshare and in version 1**, where they must check every dealing themselves. An honest leader never sent one there. They now ignore it.

## Checked without a finding

| property | argument |
|---|---|
| Range soundness | The bits e follow S1 and S2. A chunk outside (−2^K, 2^K) passes a repetition for at most one value of its bit. The weights u, v and x follow w, so the errors cannot cancel |
| Sums | Chunks are bounded integers, the search covers D·2^K for the largest permitted N, sums may be the identity, and reshares are not summed |
| Zero knowledge | An accepted w is uniform in M..2^K − 1, and the number of attempts is independent of the chunks |
| Fiat-Shamir | Every challenge covers the statement and all earlier messages. Every deterministic nonce covers its challenge's statement |
| Cofactor | Equality and keys use 8W. Multiplication by a secret clears the torsion component first |
| Framing | Every verdict needs the culprit's signature under the full context. A dealer verifies its justification before signing, and a complaint binds its subject |
| Pad tags | The context fixes the true pad, so hiding an invalid share needs a 128-bit second preimage, not a collision |

Constant time was checked by reading, not by measurement, and the curve libraries were not read.

## Remaining limits

- Decryption takes longer when a summed chunk leaves the honest range. A cheating dealer can choose that boundary, and learn at most one comparison per chunk of an absent member's partial share from the time. It is ejected for the invalid share that starts the search.
- In a version 2 dispute members trust the leader's combination check, as they trust its verification of justifications.

# Review of withdrawals, approvals and ECDSA's state rules

A model that wrote none of this code first worked from the manual alone, on a `keyforge dev` cluster of 40 operators, and then read the source. This is no audit.

## From the manual

It enrolled two of three approvers, derived addresses, and withdrew 12 inputs from a Schnorr vault and from an ECDSA vault (11 s without setups, on a loaded machine). It used a P-256 spending key behind `exec:`, events and the proxy. The guide's commands needed no change. The deposits were constructed transactions, so nothing was broadcast, and the JavaScript for Ethereum and Solana was not run: CI does both.

61 variants of a request, a PSBT, a deposit file and a key were read as the original or refused, and none was misread. A PEM file with bare carriage returns is refused. So are an empty `--expect`, `--path` or `--message`, malformed amounts, an endless file and an endless key command, each at once. [Three inputs](bugs/withdrawal-inputs-select-a-default.md) were wrongly accepted.

`signature approve` accepts a key that is not an approver, even with a profile. `submit` names it, so that cost only time. It has been refused since.

## Fewer approvers than the quorum

| attack | result |
|---|---|
| Withhold the link with the approvers, which keeps the spending key | [Fixed](bugs/approvers-keep-the-spending-key.md). [withheld-links](withheld-links.md) has since covered a replaced key that is not destroyed |
| Report an earlier link during a replacement of the spending key | [Fixed](bugs/confirming-host-copies-an-earlier-policy.md) for hosts that have seen the later one, and [since](withheld-links.md) for all |
| One approver twice, the spending key as an approver, a link without its policy | Held. `CheckQuorum` and `RememberChain` refuse them at each holder |
| Pass a node of the approval tree as a leaf | Held. The hashes have different tags |
| Export shares, or close a vault, with the spending key | Held. A pinned key needs the recovery key. The spending key alone only redraws a committee, which keeps the pin |
| The proxy's `Sign`, and its `SubmitSignatureRequest` without approvals | Refused on real processes. One proxy cannot have both a spending key and an approver's |
| An unpinned key | Only the referee counts, as the manual says |

## Something else than what was shown

| attack | result |
|---|---|
| Change at an index that no wallet scans | [Fixed](bugs/small-deposit-hides-change.md) |
| Other outputs, amounts, sighash types or lock times | Held. The review and the sighashes come from one parsed transaction |
| A forged chain code for an offline approver | Held. A child input proves the chain code, and with the vault's own input no child output is change |
| Other tweaks, another path or the other scheme | Held. The leaf covers the purpose and a digest of the message and the tweaks, which each holder recomputes |
| A request file's vault name | Verified with a profile, and marked as a claim without |

`--expect` checks the digest, and not the path. An Ethereum digest names no sender, so the approver must read the `account` line.

## Two questions

**Resubmission until the expiry** yields another signature of the same bytes under the same key. Bitcoin, Ethereum and Solana execute those once, so it is no wrong result. Making an approval single-use would need durable state at each holder, or trust in the ledger. The manual now warns verifiers of plain messages.

**The 22 GB of a million events** belong to the test. Its in-memory store keeps a version of the ledger per unsynced commit. With 100,000 events the live heap was 764 MB before the listing, and 790 MB at each quarter of it.

## ECDSA's state rules

`TestStateRulesHoldUnderALyingCoordinatorAndSigner` in `internal/crypto/dkls` sends steps in random order, mixes the envelopes of two attempts, erases caches, and signs resets and flipped bits for one of three signers. 100 seeds with 80,000 requests produced 134 openings and 424 partial signatures, and broke no rule. CI runs eight.

| removed guard | detected as |
|---|---|
| Signatures and digests of envelopes | Rule 1 |
| Order of steps, and the stored answer | Rule 2 |
| Erasure after signing or abandoning | Rule 3 |
| Erasure of setups after a failed check | Rule 4 |
| All pairs are accepted before signing | Not detected. `TestMemberDoesNotSignWithARemainingPair` covers it |

Rule 5, `ecdsa_signer.go` and the cache's locking were only read, and nothing was found. The coordinator's own files, the base OTs and the arithmetic of the multiplication were not reviewed.

# What a disputed key keeps

## Problem

Ten silent members can force a dispute in every session without penalty. The textbook design keeps every qualified dealing and justification, because an absent member needs them twice: to decrypt its share, and to convict a dealer that poisoned its ordinary share. That is about 225 KB per key (computed: 21 × (1.8 KB + 8.9 KB)), or 8 TB a year at peak. The target is 20 KB even if the absent members never confirm.

## Options

| option | bytes per key, 10 silent | outcome |
|---|---|---|
| Keep dealings and justifications until every recipient confirms | 225,000 (computed) | Liars never confirm |
| Dealers share each absent member's share among the present ones with degree 10, and those re-encrypt it. No zero-knowledge proofs | about 13,000 (computed) | Rejected on paper. 11 liars plus 10 honest members that are cut off would yield the key, where theft should need 21 liars |
| Sum the ciphertexts over dealers, with one-bit challenges so that every chunk is a bounded integer; keep the dealings for evidence | 4,500 + 21 × 1,800 = 42,000 (computed) | The dealings alone break the budget |
| The same, but keep each recipient's public share and encrypted share, signed by the dealer | 21 × 704 more than the base: 25,000 (computed) | Still over, and worse under a flood, where 31 dealers qualify |
| The same, but keep only a 16-byte tag per recipient | **15,761 (Ed25519), 15,946 (secp256k1), measured** on the record plus the recovery data | Chosen |

## Why a tag is enough

Whether a share is valid depends on one point: c·G - f(i)·G must equal pad·G. The leader holds the dealing while it verifies the justification, so it checks that the dealer's receipt lists the hash of that point. A returning member knows its pad. If the hash of pad·G differs from the signed tag, it reveals the pair's secret as for any complaint, and anyone can repeat the comparison. To escape, a dealer needs a second preimage of a 128-bit tag whose target the context fixes. An honest dealer's tag always matches, so the tag's length has no bearing on framing.

## Mistakes found on the way

- The first sketch let one complaint signature serve both forms of evidence. A dealer could then pair an honest complaint about its invalid dealing with a fresh receipt that lists the correct tag, and have the accuser ejected. The complaint now binds its subject, either the header digest or the receipt digest. `TestInvalidShareConvictsTheDealer` tries this.
- The receipt first held a hash of the proof, so that one signature covered both. A second signature, which is not stored, saves 32 bytes per receipt, and the flood case needed them.
- Summing does not work for a reshare: Lagrange weights make the chunks unbounded, and are unknown while dealers justify. A disputed reshare keeps one group per dealer.

## Holding the limit against liars

Dealers that added recipients made a key take 39 KB, because each set of dealers needs its own recovery group. Requiring the exact set was not enough. Ten members that each accept another dealer cause ten groups, and 31 receipts for ten recipients exceed 20 KB even in one group (both computed). So all dealers get one recipient set, the record drops justified dealers until it fits, and t dealers that still do not fit justify again. `TestFaultyMembersCannotMakeAKeyExceed20KB` measures at most 17,910 bytes of record and recovery data on secp256k1. Dropping the rarest recipient sets first let liars exclude ten honest dealers, so dealers that are recipients themselves now go first.

## Cost

Proofs are not stored, so an outside checker sees that each dealer signed for each absent member, but relies on [two replicas](two-verifiers.md) for having verified the encryption.

# An export grant was signed for an x-only key

## Found by

A model that tested the clients, as a lead. Another reproduced it.

## Symptom

`GrantExport`, and so `authorize-export --public-key`, succeeded for the 32-byte form of a secp256k1 key. Holders accept a grant only for the 33-byte form.

## Cause

Only the length was checked, and an Ed25519 key has 32 bytes too.

## Fix

`GrantExport` requires a valid point of either curve before the recovery key signs.

One x-only key in 16 is also a valid Ed25519 key, which no client can detect. The holders of a pinned secp256k1 key therefore accept a grant for its x-only form, with the same checks of the recovery key and the pin.

That was first rejected, because an authorization names no curve: one for an Ed25519 key also covers a secp256k1 key with the same 32 bytes. But both must be keys of one tenant, and no session can be steered to a chosen public key.

| rejected | why not |
|---|---|
| Ask the referee for the curve | The option exists for a referee that is down or has lost the key |
| Refuse a key that is valid in both forms | Half of all Ed25519 keys are also an x coordinate, and could then not be exported |
| Look the key up in the profile | A profile stores no keys of vaults |
| Let the client accept every x-only key | It would accept Taproot output keys too, and holders of earlier releases refuse both |

## Test

`TestGrantRefusesAnXOnlyKey` in `client` and `TestXOnlyGrantExportsAPinnedKeyOnlyWithItsRecoveryKey` in `internal/replica/referee/signingservice` each fail without their part of the fix. `TestGrantWithoutTheFirstByteIsRefusedForAnUnpinnedOrEd25519Key` covers the holder's other keys. Other tests of grants now pass a valid key in place of arbitrary bytes.

## Cost

None. Holders of earlier releases still refuse such a grant. As for any valid point that is not the vault's key, one Taproot output key in 16 gets a grant that all holders refuse.

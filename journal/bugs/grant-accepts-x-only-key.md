# An export grant was signed for an x-only key

## Found by

A model that tested the clients, as a lead. Another reproduced it.

## Symptom

`GrantExport`, and so `authorize-export --public-key`, succeeded for the 32-byte form of a secp256k1 key. Holders accept a grant only for the 33-byte form.

## Cause

Only the length was checked, and an Ed25519 key has 32 bytes too.

## Fix

`GrantExport` requires a valid point of either curve before the recovery key signs.

**Open:** one x-only key in 16 is also a valid Ed25519 key, and still gets a useless grant. Nothing is exported then. Each holder's refusal names that cause and the full key, with which a repetition works.

| rejected | why not |
|---|---|
| Ask the referee for the curve | The option exists for a referee that is down or has lost the key |
| Refuse a key that is valid in both forms | Half of all Ed25519 keys are also an x coordinate, and could then not be exported |
| Look the key up in the profile | A profile stores no keys of vaults |
| Let holders accept either form, or sign for both parities | An authorization names no curve, so one for an Ed25519 key would also export a secp256k1 key |

## Test

`TestGrantRefusesAnXOnlyKey` fails without the fix. `TestGrantRefusesAnXOnlyKeyThatIsAnEd25519Key` is an expected failure, and `TestRefusalOfAnXOnlyGrantNamesTheFullKey` covers the holder. Other tests of grants now pass a valid key in place of arbitrary bytes.

## Cost

None.

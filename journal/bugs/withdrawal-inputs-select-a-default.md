# Three inputs of a withdrawal were accepted that should not be

## Found by

A model that [followed the manual](../custody-review.md) on real processes.

| input | symptom | cause | fix |
|---|---|---|---|
| `"path": null` in the proxy, as Python sends for an unset variable | `GetAddress` returned the vault's own address, so customers could share one deposit address | Only an empty string was refused | `null` is refused too, except in `after` |
| `satoshis` twice in a payment of `CreatePSBT` | One of them was taken | Only the outer object was checked for repeated fields | A payment is decoded like a request |
| `psbt create --change-index 500000` | The change went to an index that no later `psbt create` scans, and was shown as a payment | No limit | The index must be below the scan count |

## Test

`TestAmbiguousRequestIsRefusedBeforeAnyCall` in `internal/tools/proxy`, and `TestCreatePSBT` in `internal/chain/bitcoin`.

# A recovery from an outdated backup needs erased secrets

## Found by

A model that checked a recorded history (seeds 9030, 9032 and 9034).

## Symptom

After `referee recover --accept-erased-secrets`:

- Restored keys did not sign, and `admin rotate-pool` could not reshare them. Their later generations could be exported.
- Honest holders failed possession checks, and were recorded as lost.
- Vaults that were closed after the restored backup were listed, but open. One had only 20 shares left, so its key could not be combined.

## Cause

A later recorded backup had allowed operators to erase the epochs that the restored ledger names. A holder that fails the checks of three keys, which enough others prove, counts as lost. A closing that a recorded backup covers is only listed, not reinstated. A rotation does not reshare a closed vault, so its erasure destroys those shares, as intended.

## Fix

The closings of vaults without shares are [now reinstated](erased-vault-reopens.md). For the rest, none was attempted. No fix can return an erased secret, and the administrators sign that risk with the flag. Not blaming the holders may be possible, but restores no key. Export the affected keys, and close the listed vaults again.

## Test

The expected failures are `TestKnownIssueErasedSecretsStopSignaturesAndThePoolRotation`, `TestKnownIssueErasedSecretsMarkAnHonestHolderAsLost` and `TestKnownIssueErasedSecretsReopenAVaultWithoutSharesAtVersion4`.

## Cost

A deposit to a vault that still reopens is lost if its shares are erased.

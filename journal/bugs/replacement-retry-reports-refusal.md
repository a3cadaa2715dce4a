# The API refused the retry of a replacement that had succeeded

## Found by

A model that checked a recorded history of clients' requests.

## Symptom

After `TOO_FEW_OPERATORS` or a lost response, the identical `ReplaceSpendingKey` got a final refusal, although the key was replaced.

## Cause

The ledger rejects a link that is not higher than the highest one, and the API passed that on.

## Fix

After a rejection, the API compares the link with the highest one. If they are the same, it succeeds with ledger index 0 once the operators have stored the link. No ledger rule changes.

## Test

`TestRepeatedLinkIsConfirmedOnlyWhileItIsTheHighestAndRetained`.

## Cost

None.

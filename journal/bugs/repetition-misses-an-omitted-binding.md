# A repeated replacement missed an omitted binding

## Found by

The model that wrote the [link bindings](../link-bindings.md).

## Symptom

A faulty leader removed a tenant's first binding, and let the command time out. The repetition succeeded, although withheld links were still valid.

## Cause

Only the call that had signed knew that the link had a binding.

## Fix

The host saves the branch of the binding with each signed link, before it submits it. Every confirmation of that link fails while the ledger has no binding to that branch. The branch takes the saved link's empty signature field, which 0.5.0 ignores.

## Test

`TestRepeatedReplacementFailsIfTheLeaderHasOmittedItsBinding` fails without the fix.

## Cost

32 bytes per saved link. Another host, or one without its state file, cannot tell such a link from one that 0.5.0 has signed.

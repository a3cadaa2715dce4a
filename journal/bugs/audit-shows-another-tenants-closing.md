# One replica could add another tenant's closing to an audit

## Found by

A model that listed the contradictions between the documents. The manual said that one replica can add no record, and the SDK's comment said that it can.

## Symptom

By reading: with `IncludeVaultChanges`, a tenant's listing showed the closing, reopening or redraw of a key that is not its own.

## Cause

Such a record names a key and no tenant, so its proof does not show that it belongs to the listing. The client took the union of two replicas' pages.

## Fix

Two pages join only if they have the same vault changes. Otherwise the client uses another pair, as for verdicts.

## Test

`TestVaultChangeOfOneReplicaJoinsNoPage` fails without the fix.

## Cost

A round repeats if a vault change commits between every two responses.

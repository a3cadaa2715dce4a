# A confirmation after a repeated enrollment outranks no lost link

## Found by

A model that tested the fix of [returned-link-is-listed-as-missing](returned-link-is-listed-as-missing.md).

## Symptom

A recovery lost an enrollment and a replacement of its spending key, which only offline operators held. The tenant enrolled the same keys again, and confirmed the first spending key with the private recovery key. When an operator returned, the abandoned key became active, and signed for a new vault.

## Cause

The leader counted an enrollment after the recovery as a new link, so the confirmation signed none. A repeated enrollment has the root of the lost chain and only link 0, which outranks nothing.

## Fix

Only a link that the tenant has signed since the recovery counts. No ledger rule changes.

## Test

`TestOnlyTheFirstConfirmationAfterARecoverySignsALink` expected no record for this case. It now expects one, and fails without the fix.

## Cost

A tenant that first enrolls after a recovery signs one needless link at its first confirmation with the private recovery key.

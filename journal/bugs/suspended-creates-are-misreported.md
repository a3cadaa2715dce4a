# Suspended creates were misreported

## Found by

Two models, which tested the clients and the tools.

## Symptom

After a recovery at version 5, `status` named no problem, although no tenant could create a key. `key create --file` requested every vault, and then called them all closed or taken.

## Cause

Only the ledger's rules read the suspension, and its refusal had the reason of a conflict with one vault.

## Fix

The refusal has its own reason and `ErrCreatesSuspended`, at which a bulk run stops. The summary of a bulk run no longer guesses the causes of its refusals. `status` names the suspended tenants to administrators and auditors, and fails for a suspended tenant.

A first fix [exempted administrators](suspended-administrator-sees-ready.md).

## Test

`TestStatusAndCreatesNameTheSuspension` in `internal/testbed/e2e`.

## Cost

After a recovery, a status request reads up to two rows per tenant key. An earlier SDK gets the message without an error class.

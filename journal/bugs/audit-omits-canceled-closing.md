# The audit log omitted the end of a closing

## Found by

A model that tested the listing of closings. No release had it.

## Symptom

A recovery without a loss cancels every running closing. `signature list --vault-changes` still ended with that closing's request, although the vault was open. Separately, `status` dated a tenant's closing vaults to the year 1, and `keyforge-verify key` named only "records after the checkpoint" as unchecked, although it sees no closing, later generation or later spending key before it either.

## Cause

Only a lossy recovery was an event. The problem was added after the start times had been set.

## Fix

Listings with vault changes have an event `restart` for each recovery without a loss. An event for each vault was rejected: a client verifies every event against one record, which names no vault. The problem starts with the tenant's earliest closing, and the checker names what it cannot see.

## Test

`TestAuditListingShowsTheRecoveryThatCancelsAClosing` in `internal/replica/ledger`, `internal/testbed/e2e/vault_test.go`, and `TestKeyMustMatchTheNamedVaultAndKeys` in `cmd/keyforge-verify`.

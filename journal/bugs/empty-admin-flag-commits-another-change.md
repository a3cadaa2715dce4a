# An empty flag of an `admin` command committed another change

## Found by

A model that tested the clients.

## Symptom

`revoke-tenant --certificate ""` revoked the current certificate, and `--output ""` committed at once.

## Cause

An empty value, as from an unset shell variable, counted as an absent flag.

## Fix

An empty `--output`, `--key` or `--certificate` is a usage error.

## Test

The end of `TestAdministratorThatIsNoTenantDropsALostAuthorityChange`.

## Cost

None.

# Signatures waited behind the creates of many tenants

## Found by

A model that looked for the cause of a report that signatures wait for over a minute beside saturated creates. That report named no workload, so this may not be its only cause.

## Symptom

In virtual time, beside 100 tenants with queued creates, 40 signatures of one tenant took 16 s. On real processes, each signature beside them took 2 to 4 s. Beside four such tenants, it took 0.3 s.

## Cause

The limiter tells classes apart by their costs, and a Schnorr signature had the same weight and target as a session. So a tenant's signatures got one start in each round of all tenants' creates.

## Fix

Schnorr signatures are a class of their own, as ECDSA signatures are.

## Test

`TestCreatesOfManyTenantsLeaveSignaturesTheirShare` allows 2 s.

## Cost

Saturating signatures now take half of the limit from any number of tenants that create keys. While a signature runs, creates can exceed the limit by less, so a small tenant more often waits for its turn.

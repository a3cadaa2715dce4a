# Stalled signatures of many tenants delayed all other requests

## Found by

A model that tested the clients.

## Symptom

150 tenants each ran one `sign` that the holders refused. Another tenant's signatures and creates then took 10 to 24 s on an otherwise idle cluster.

## Cause

Holders refuse silently. Each such job held its permit for 3 s, which the limiter took for load, so the limit fell to its minimum. About five jobs started per second.

## Fix

The permit is paused once the job is overdue, which is after three times the usual answer delay, and at least 150 ms, or 1 s in a busy cluster. That applies only to a tenant with at most four jobs, so a large sender on a slow link still lowers the limit.

| rejected on paper | why not |
|---|---|
| Pause when the coordinator stalls | That timeout grows with the stalled jobs |
| A low priority after a timeout | Every tenant's first job would still hold its permit |

## Test

`TestStalledSignaturesOfManyTenantsDelayNoOtherTenant` in `internal/replica/referee/signingservice` fails without the fix. In the tester's script, the slowest call then took 1.6 s.

## Cost

One timer per signature. An overdue signature of a small sender no longer lowers the limit, so many of those can run up to the job limit. Throughput was not measured again.

# Stalled signatures of many tenants delayed all other requests

## Found by

A model that tested the clients.

## Symptom

150 tenants each ran one `sign` that the holders refused. Another tenant's signatures and creates then took 10 to 24 s on an otherwise idle cluster.

## Cause

Holders refuse silently. Each such job held its permit for 3 s, which the limiter took for load, so the limit fell to its minimum. About five jobs started per second.

## Fix

An overdue job stops counting against other tenants, and gives no sample. That applies only while the processors are idle and a coordinator's load reports arrive in time ([admission-controller](../admission-controller.md)). On a busy cluster, the limit rises past the stalled jobs with each other job that completes.

The first attempt lacked that condition. Pausing the permit of an overdue job, for tenants with at most four jobs, cut the slowest call to 1.6 s. It was reverted, because a job that is slow from load looks the same. A model that tested it had 120 tenants sign over a link of 20 Mbit/s. All their jobs then ran at once and timed out, and signing stopped, where the limit allows 22 signatures a second.

| rejected on paper | why not |
|---|---|
| Pause when the coordinator stalls | That timeout grows with the stalled jobs |
| Pause a job that a later one has overtaken | It needs other tenants' signatures, which wait in the same queue |
| A low priority after a timeout | Every tenant's first job would still hold its permit |

## Test

`TestStalledSignaturesOfManyTenantsDelayNoOtherTenant` in `internal/replica/referee/signingservice`, and `TestOverdueSignaturesKeepTheirCapacityWhileTheCoordinatorsLinksAreFull` for the thin link.

## Cost

The first request behind 64 newly stalled jobs waits until those are overdue, about 0.8 s. While other programs keep most machines busy, stalled jobs hold their permits until their timeout.

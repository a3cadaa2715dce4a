# A thief could use up the quota that a replacement needs

## Found by

A model that read the manual's runbook for a leaked key.

## Symptom

With the leaked certificate, 512 requests whose bodies never ended made a replica refuse `ReplaceSpendingKey` as overloaded. 1,024 watchers did the same to the checkpoint that `spending-key enroll` reads first. The leaked key kept signing until administrators revoked the certificate.

## Cause

Quotas and memory shares are per tenant, and the thief is that tenant.

## Fix

Each connection may run one small call beyond those limits: `GetSpendingKey`, `ReplaceSpendingKey`, `CancelEnrollment` or `ListVerdicts`. The thief cannot use the tenant's connection.

A class of its own was rejected, because the thief can fill that too. The recovery key's signature cannot select the request, because a call is admitted before its body arrives, and the reads carry none.

## Test

`TestExhaustedQuotasDoNotBlockTheReplacementOfASpendingKey`.

## Cost

Up to 32 KiB per connection outside the memory budget, so 128 MiB per replica. `keyforge_api_refusals_total` also counts a call that the slot admits. A follower forwards all callers on one connection, so the client must reach the leader, as the SDK does with all five endpoints.

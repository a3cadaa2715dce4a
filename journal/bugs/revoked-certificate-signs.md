# A revoked certificate obtained signatures

## Found by

A model that tested signing.

## Symptom

Calls that had begun before a revocation were recorded and signed after it: 1,482 queued calls in one run, and one whose body arrived 20 s after its headers. Queued creates and reshares, export authorizations and running streams had the same flaw.

## Cause

The API authenticated a call only when its headers arrived. A spending request and an opening name no certificate, so the ledger refused them only if the tenant had no certificate left.

## Fix

- `ledger.Command.CallerKey` carries the caller's key to the proposal, where the leader checks it. While a revocation for that tenant is proposed and not applied, the command waits for the result. A check against the applied ledger alone let requests through for one commit. The field is not encoded, so this also protects version 4.
- When a revocation is applied, the leader refuses the certificate's queued and running signatures, creates and reshares. A request that the tenant's other certificate has also made continues.
- The API checks the caller again once it has read the body, and before each message of a stream. That includes auditors, archivists and administrators. The first version refused every running call of a removed administrator, also those that it made as a tenant, which `TestReplacingEveryKeyFailsNoRequest` showed. Such a call now loses only the administrator's rights.

`GetSpendingKey`, `CancelEnrollment` and `ReplaceSpendingKey` still accept a revoked certificate. A session whose opening precedes the revocation finishes, because an abort would give administrators another draw. Naming the certificate in each record was rejected: it needs a new format, and a compromised leader could name any.

## Test

`TestNoRequestIsRecordedAfterTheRevocationOfItsCertificate`, `TestRevocationEndsQueuedAndRunningRequests`, `TestRevocationBetweenHeadersAndBodyRefusesTheCall`, `TestRemovalOfAnAdministratorEndsItsRunningBackup` and `TestRemovalOfAnAdministratorLeavesItsRightsAsATenant`.

## Cost

A tenant's requests wait for one commit while one of its certificates is being revoked. Each call and proposal makes a few more map lookups; not measured. No format or protocol changes.

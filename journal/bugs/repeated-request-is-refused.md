# A repeated request was refused although it was in effect

## Found by

Models that read the API's promise of safe retries, and `TestExitStatusMatchesTheLedger`.

## Symptom

A repeated `revoke-tenant`, `change-administrators` or `replace-node-key` failed, as did the loser of two equal `set-address` commands, and an admission that was resubmitted after its signer's removal. Without the SDK, so did the retry of `CloseKey` or `CancelEnrollment`. A repeated `approve-certificate` added a record.

## Cause

Each was checked as a new request, against the state that its first run had produced.

## Fix

| request | counts as a repetition if |
|---|---|
| `revoke-tenant` | The key is revoked, or every key of the name. The CLI warns if the tenant keeps another key, since the administrator may have named the wrong certificate |
| `change-administrators`, `replace-node-key` | The authority has the requested state, and each removed name was once listed. The CLI resubmits the committed change for its confirmation, and then reads the leader's authority, because two stale replicas would confirm a reverted change |
| `set-address` | A later proposal has set the same address |
| `CloseKey` | It equals the vault's latest request, and nothing has canceled that |
| `CancelEnrollment` | It is validly signed and names the latest enrollment, which was discarded during its delay. The audit index shows that. At version 3 the leader searches the last 32,768 entries, and refuses an older one |
| `approve-certificate` | The status shows the approval and no pending key, and the leader confirms its sequence |

The ledger accepts the same records as before. Only the causes of some rejections changed.

Each run of `rotate-pool`, `replace-vrf-key` or `key reshare` is a new request. So is each run of [`set-address` or `choose-branch`](repeated-action-adds-record.md).

## Test

`TestExitStatusMatchesTheLedger`, `TestRepeatedCloseKeySucceedsOnlyWhileItIsInEffect` and `TestRepeatedCancelEnrollmentSucceedsOnlyWhileItIsInEffect`.

## Cost

A script cannot tell from the exit status of `revoke-tenant` whether that run revoked the key; the output says "already in effect".

# A repeated approval was recorded once its certificate had been added

## Found by

A model that tested the clients.

## Symptom

Each `approve-certificate` added a record, and discarded an endorsed pending recovery key. If another certificate had suspended the tenant, it failed with `ErrVerification`.

## Cause

The status shows only an unused approval, so the SDK submitted the next sequence. It also took the approval of a suspended tenant to be in effect, which the leader does not.

## Fix

The SDK first submits the approval under the current sequence. The leader confirms that without a record, if the certificate is unrevoked and the tenant is not suspended. No approval of a suspended tenant counts as in effect.

## Test

`TestApprovalIsRepeatedAfterACertificateIsAdded` in `internal/replica/apiserver`.

## Cost

A first approval takes a second signature by each key, and three more round trips.

# A second recovery let abandoned records displace confirmed ones

## Found by

A model that tested the clients across two recoveries.

## Symptom

A few operators stored a record, and were down during the first recovery. The second one reinstated it. An abandoned enrollment took the sequence number of a confirmed one, an abandoned closing closed a reopened vault, and an abandoned link replaced the spending key that the tenant had confirmed since. An abandoned `add-tenant` could also follow that tenant's revocation.

## Cause

The collection sorted the records of all branches by ledger index and time. The listing also marked a record as abandoned by its time. Neither is comparable across branches.

## Fix

A replica repeats its latest recovery in every page that an operator copies, so the operator can prove that its records follow that recovery. Records that are proven to share a ledger with the latest returned recovery are proposed first, in that ledger's order. The others come last, so their revocations still apply, and the listing marks them as abandoned. If the restored ledger holds that recovery and has protocol version 5, those that set a tenant's certificate or a node's address are only listed. Links and enrollments [are always proposed](unproven-replacement-is-omitted.md). See the [design](../recovery-branches.md).

From any backup, a certificate without that proof is also only listed if its tenant was revoked after a recovery that the certificate precedes. It precedes a recovery if it is dated earlier or, from version 5, if no proof places it later. A certificate that a revocation names is proposed, so that its key stays revoked.

**Open:** at version 4, an `add-tenant` that a fast clock dated after the recovery still follows that tenant's revocation. Without a revocation, an abandoned certificate or address is reinstated into an earlier backup. A missing proof is not conclusive there: a faulty operator can return a recovery without the records that it reinstated, and replicas of 36c4681 supplied no proofs. Before version 5, the mark also still needs an earlier time.

## Test

The tests of `record_order_test.go` and `TestRevocationOutranksOnlyTheLostCertificatesBeforeIt` in `internal/replica/referee/inventory` fail without the fix. `TestRevocationOutranksAPostdatedCertificateAtVersion4` is an expected failure.

## Cost

One more entry in each page after a recovery. A collection verifies a lost record once for each distinct checkpoint. A second recovery reads all of the ledger's retained records once. No format changes.

# A host that had confirmed the approvers could drop them

## Found by

A model's [review](../custody-review.md), by reading.

## Symptom

`spending-key enroll next.pem --recovery-key recovery.pem` copies the policy of the highest link that the replicas report. If they reported an earlier link, the recovery key signed a new highest link without approvers. Only the host that had submitted the approvers refused that.

## Cause

A host that repeated the enrollment verified the link with the approvers, but saved only link 0.

## Fix

It also saves that link's sequence. A host that has never seen the link cannot tell, which [withheld-links](../withheld-links.md) has since made harmless. The offline machine shows the policy in any case.

## Test

`TestHostThatConfirmsAnEnrollmentRemembersItsApprovers` in `internal/replica/apiserver`. `TestReplacementDoesNotCopyThePolicyOfAnEarlierLink` covers the refusal.

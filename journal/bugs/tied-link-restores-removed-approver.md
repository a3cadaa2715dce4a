# A tied link restored a removed approver after a last resort

## Found by

A model that tested the fixes of credentials and rescues on real processes.

## Symptom

A compromised host withheld a signed change of approvers. The owner replaced the spending key and removed an approver, and a last resort lost that link. The thief submitted the withheld one before the operators had returned it. The owner's repeated replacement copied the thief's policy, the operators attested it, and the removed approver's approval counted again.

## Cause

Since [link-order](../link-order.md), two stated policies of one state have the same sequence. The ledger rejected the returned link as stale, and holders accepted any higher sequence of their epoch, whatever its policy. No release had the bug.

## Fix

Holders refuse another policy within the epoch of their link, so a copy of the other policy gets no attestations, also if replicas lie. The API refuses a link that is dated before the latest last resort, so the lost link returns.

A check in the SDK was considered. It cannot tell the host that lost a tie from the one that won it, and does nothing for a new host.

## Test

`TestHolderRefusesACopyOfATiedLinksPolicy` and `TestWithheldLinkDoesNotPreemptOneThatALastResortHasLost` in `internal/replica/apiserver`.

## Cost

A link that awaits its signature during a last resort must be signed again. If a faulty replica gives holders the link that lost a tie, only a stated policy replaces it there. The missing attestations show that, and the runbook for a leak has the step.

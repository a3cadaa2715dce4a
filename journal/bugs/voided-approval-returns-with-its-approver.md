# A voided approval signed again once its approver was added back

## Found by

A model that tested the clients on real processes.

## Symptom

A tenant voided an approval as the manual says, by removing the approver, and then added that approver again. The request signed, although nobody had approved it since.

## Cause

An approval names no link, so a removal only suspended it.

## Fix

A request lives for at most 24 hours. So one that existed at the removal expires within 24 hours of it, and a later one with the default lifetime does not. The leader does not count that approver for requests of the first kind.

| rejected option | why |
|---|---|
| Approvers sign the policy epoch | Holders could enforce it. But it changes the request file, the record and every approver's offline program, and each added approver would void all requests |
| Refuse to add the key again for a day | A tenant that has removed its approvers by mistake could not restore them |

## Test

`TestRemovalVoidsAnApprovalEvenIfItsApproverReturns` in `internal/replica/apiserver`.

## Cost

For a day after its removal, the approver cannot approve a request with a short lifetime. A request from a host whose clock is fast escapes, if the removal follows within that lead. Holders do not check, so a compromised leader with the spending key can still use the approval.

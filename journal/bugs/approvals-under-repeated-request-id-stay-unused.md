# Approvals that repeat another record's request ID stay unused

## Found by

A model that tested the fixes of credentials and approvals on real processes.

## Symptom

A request was created and approved again, and submitted under the first one's request ID within five minutes. It got a signature under the first record, which names only the first approvers. The same file then got its own record and another signature under a new ID. Each set of approvals still has at most one record.

## Cause

`FindRepeatedRequest` compares only the authorizations. A repetition adds no record, and only a record [consumes approvals](approved-request-is-recorded-twice.md).

## Fix

Open. These options were compared on paper, and none was built.

| option | result |
|---|---|
| Refuse a repetition with other approvals | Restores [an earlier bug](recreated-request-refuses-its-request-id.md): a program that repeats its whole procedure after a lost response gets no signature |
| Give the repetition its own authorization record | Breaks the promise of one record per request ID |
| The leader remembers those approvals | Ends with its term |
| A new kind of record that only consumes approvals | Would be complete. It changes the ledger's format, and no time was left for an independent test of that |

## Test

`TestKnownIssueApprovalsUnderARepeatedRequestIDStayUnused` in `internal/replica/apiserver`.

## Cost

None yet.

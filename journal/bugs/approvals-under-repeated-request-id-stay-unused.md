# Approvals that repeat another record's request ID stayed unused

## Found by

A model that tested the fixes of credentials and approvals on real processes.

## Symptom

A request was created and approved again, and submitted under the first one's request ID within five minutes. It got a signature under the first record, which names only the first approvers. The same file then got its own record and another signature under a new ID. Each set of approvals still has at most one record.

## Cause

`FindRepeatedRequest` compares only the authorizations. A repetition adds no record, and only a record [consumes approvals](approved-request-is-recorded-twice.md).

## Fix

From protocol version 7, the leader commits a record of kind 58 for such approvals, and signs only once that is certified. A repetition that finds another one's record waits for its certification too. The other options were compared on paper.

| option | result |
|---|---|
| Refuse a repetition with other approvals | Restores [an earlier bug](recreated-request-refuses-its-request-id.md): a program that repeats its whole procedure after a lost response gets no signature |
| Give the repetition its own authorization record | Breaks the promise of one record per request ID |
| The leader remembers those approvals | Ends with its term |
| A new kind of record that only consumes approvals (chosen) | A request ID still has one authorization, and holders, listings and events are unchanged |

## Test

`TestRepeatedRequestConsumesItsOwnApprovals` in `internal/replica/referee/signingservice` fails without the fix. It replaces the expected failure, which called a query and so could not see the leader's record.

## Cost

One record and one certification for a repetition with other approvals. `signature list` shows only the approvers of the first record.

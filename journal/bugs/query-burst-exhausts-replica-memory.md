# Ten operators' queries crashed the replicas

## Found by

A model that tested sessions with faulty operators.

## Symptom

Ten operators that each sent 1,000 queries for a key with recovery data, within their budgets, exhausted 2 GB on three to five replicas. Floods of `ShareConfirmation` or `LateHeader` cost the leader 2.1 cores, against a limit of 0.5.

## Cause

A query cost 0.2 ms whatever its answer, and every admitted one built its answer at once, in its own goroutine. The other queries and `ShareConfirmation` did the same. Each link could also hold 32 MiB that its operator did not read, and an operator may have four.

## Fix

Queries wait in turn, and pay for their answers' size. The links share one limit on unsent bytes. See [memory-bounds](../memory-bounds.md).

A confirmed share now costs 25 µs and a late header 0.5 ms, which follows from the 2.1 cores. An operator charges 3 ms for the 31 dealings of a refusal, as the manual had measured.

A queue of 256 queries per operator also worked, but dropped small queries that were within the budget.

## Test

`TestQueryBurstsAreBoundedAndDelayNoOtherOperator`, `TestQueryIsChargedForTheSizeOfItsResponse`, `TestConfirmationsAndLateHeadersAreChargedTheirCost` and `TestOperatorsThatDoNotReadShareOneBacklogLimit`. Each fails without the fix. The charge for dealings has no test.

## Cost

An answer is encoded once more, for its size, and one operator's queries no longer run in parallel. Not measured, and neither is the price of 20 ns per byte. No message changes.

# Two faulty operators stopped every create and reshare

## Found by

A model that tested sessions with faulty operators.

## Symptom

A new operator sent a valid first registration to the followers only, and another operator then registered the same keys. Every session was aborted with "the draw skipped an operator that had returned" for as long as the first one repeated its message.

## Cause

A follower verified a registration once, and refused every draw without its operator from 3 s later. But validity depends on the other operators too: the ledger rejects a key that anyone has registered.

Two more ways kept a registration valid at the followers and out of the ledger. An operator could replace its keys just before each set became a duplicate, which kept the start of the 3 s. And its invalid registrations could occupy the leader's one verification for it, so that forwarded ones were dropped.

## Fix

A follower looks for duplicates at each repetition, and before a registration makes it refuse a draw. Other keys restart the 3 s. The leader verifies one registration per operator and sender at a time.

A check of all entries after each change of the registry was not built: it is quadratic while a large pool starts.

An operator that answers exactly one follower makes that follower refuse all draws, and one report does not return it. That refusal ends with its cause, and we could not make it stall a request: the other four replicas approve, and the leader acts on one report once another follower disconnects (`TestOperatorThatAnswersOneFollowerStallsNoKey`, which also passes without this fix). Reshares do wait while a second follower is connected and does not answer.

## Test

`TestFirstEpochThatBecomesADuplicateBlocksNoDraw`, `TestTwoFirstEpochsWithTheSameKeysBlockNoDraw`, `TestFirstEpochThatKeepsChangingBlocksNoDraw` and `TestInvalidRegistrationDisplacesNoForwardedOne`. Each fails without the fix.

## Cost

Three index reads per repeated registration, and up to five verifications of an overdue one at the leader. Not measured. No format or message changes.

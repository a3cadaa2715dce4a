# A pending chain hid the activation that another profile had seen

## Found by

A model that tested the fix of [rollback-past-checkpoint-file-keeps-old-chain](rollback-past-checkpoint-file-keeps-old-chain.md).

## Symptom

A host enrolled the same keys with and without `checkpoint_file`, and saw them active only without it. After a recovery had lost the activation, the first profile enrolled other keys without `--abandon-lost-chain`. Since that fix, this also ended the check for the second profile.

## Cause

Of two entries of one chain, the client kept one, and merged only the enrollment time.

## Fix

It also merges whether the chain was seen active. The entry stays pending.

## Test

`TestPendingChainAdoptsTheActivationThatAnotherProfileHasSeen` fails without the fix.

## Cost

The cost of [active-chain-superseded](active-chain-superseded.md) applies to one more history. If the host repeats the lost enrollment with `checkpoint_file`, and abandons it without, the first profile refuses new keys until the other has seen the new ones active. The fix stays, because that fails closed, and the bug did not. `TestKnownIssuePendingEnrollmentDoesNotSupersedeALostChain` is the expected failure for that state.

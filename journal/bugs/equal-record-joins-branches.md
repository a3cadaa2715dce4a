# A record at one index of two branches made abandoned records current

## Found by

A model that reviewed the [order of returned records](../recovery-branches.md). It was reproduced on inclusion proofs, not on a cluster.

## Symptom

The abandoned copy of a reinstated record was proven to precede the recovery. Its abandoned predecessors precede that copy, so they would be reinstated as records of the current branch, before confirmed ones.

## Cause

`PrecedesOnBranch` compared one subtree, which can be a single entry. Its caller chained the results as if the whole prefix were equal.

## Fix

It also compares the left siblings above that subtree, which cover all earlier entries.

## Test

`TestEqualEntryOfAnotherBranchDoesNotPrecede` fails without the fix.

## Cost

A record counts as current only if an operator returns its copy from the current branch.

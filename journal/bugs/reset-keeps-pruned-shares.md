# A reset takes the shares of pruned generations for lost ones

> **Superseded** by [the rule for unrecorded shares](../unrecorded-shares.md): this fix could [destroy a key](reset-deletes-only-shares-after-better-backup.md).

## Found by

A model that tested [the fix of superseded shares](reset-deletes-superseded-shares.md) on real processes, before its release.

## Symptom

A last resort lost no key or reshare. The backup that followed it pruned earlier generations, and then the operators reset. All 40 warned that they held shares which the ledger had lost. One that retired kept its epoch secret, and was told to keep its key file.

## Cause

A reset makes every superseded share an unrecorded one, and only the replay of its own outcome deleted it. A pruned generation has no outcome.

## Fix

After the replay, an operator already asks two replicas for the current generation of each key with an unrecorded reshare. It now deletes that key's unrecorded shares below the lower of the two ledger indices, because the ledger has reshared the key since. Generation 0 is never pruned, so no further key is looked up.

## Test

`TestResetDropsTheSharesOfPrunedGenerationsOnly` fails without the fix. The script passes.

## Cost

One scan of the key's unrecorded shares per lookup.

## After a fork

The first fix did nothing after a fork without a last resort. Both replicas may then answer from the other branch, and the deletion would take the earlier shares of a lost key.

The lookup now names the operator's pinned checkpoint, and the response has a consistency proof from it. An outcome counts only if that proof holds and its index is below the pinned size, since a pin from before the fork is in both branches. That rule replaces the test for a last resort.

`TestResetAfterAForkDropsTheSharesOfPrunedGenerationsOnly` was the expected failure. `TestLookupsOfAnotherBranchDropNoShareOfALostKey` fails if the deletion ignores the proof. Each such lookup costs a replica one consistency proof.

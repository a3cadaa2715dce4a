# Damage among an archive's stubs loses the keys before it

## Found by

A model that reviewed pruning.

## Symptom

An archive that was started after pruning restores only up to its first stub, if the damage precedes that stub's list. In a pool that rotates, those ranges overlap up to the size that the ledger had at the archive's start. Later damage costs only the later entries. An archive that was interrupted in that range is never recorded.

## Cause

A ledger is valid only with the [list of each stub](../pruning.md#invariants).

## Fix

**Not fixed.** The attempt let the restore keep the stubs whose lists lie beyond the damage, since each page holds the proofs of its lists. The test's ledger then restored with both keys, but was unusable:

| read | result |
|---|---|
| A page of the restored ledger | "the list of pruned entry 8: ledger index 16: not found". Peers need the same proofs, so no archive and no other replica could copy it |
| The current generation of the reshared key | "it is pruned". Its members and commitments are in no intact byte, so no restore can bring that key back |

The proofs refer to a checkpoint that the last resort abandons. A fix needs a last resort that records those lists again, and a state for a vault without a current generation, in the replicas, the operators and the outside checker. It would save only the keys that were not reshared within the damaged range.

## Test

`TestKnownIssueDamageAmongStubsLosesEarlierKeys`.

## Cost

None.

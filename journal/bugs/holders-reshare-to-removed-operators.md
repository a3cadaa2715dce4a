# Holders reshared to retired and ejected operators

## Found by

A model, in the [review of version 4](../version-4-review.md).

## Symptom

With three replicas' approvals, every holder dealt to a committee with an operator that was retired or ejected earlier.

## Cause

A holder verified only each recipient's admission, which never ends. Honest replicas approve only the ledger's draw, so this took three compromised ones.

## Fix

An operator lists the retirements and verdicts among the records that it copies, and deals to nobody in that list. Two cases would have stalled honest reshares:

| case | rule |
|---|---|
| A member is removed after its draw | A reshare with an earlier open index is accepted, but only for ten minutes after the operator has copied the removal, because the replicas choose that index. Later, or after a restart, the session aborts and the next one replaces the member |
| A recovery loses the removal, so the referee draws that operator again | The list is separate from the retained records, and is emptied whenever the operator follows another branch |

A holder cannot refuse a removal that it has never been served, such as one from before protocol version 4. Replicas that are already compromised can withhold one, also from a holder with a new disk. Expiring admissions would close that, but would stop repair whenever administrators miss a renewal.

## Test

`TestHoldersRefuseAReshareToARemovedOperator`, also after a restart and an upgrade. `TestRefusedReshareIsRepeatedWithoutTheRemovedMember` and `TestLostRetirementDoesNotBlockReshares` cover the two cases. `TestHoldersDealToARemovedOperatorOnlyWhileItsRemovalIsWithheld` shows the limit.

## Cost

Every operator judges each verdict's evidence. After its upgrade, it copies the retained records once more. The refused reshare of the test took 4 s longer.

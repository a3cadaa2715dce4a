# A recovery reopened a retirement that an exemption had completed

## Found by

A model that tested the fix of [exemption-skips-later-retirements](exemption-skips-later-retirements.md). Its script was lost.

## Symptom

A recovery reinstated a retirement and its exemption, but the operator stayed retiring.

## Cause

The completion of a retirement is not reinstated, but proposed again once the referee serves. By then the recovery had also reinstated the selection of protocol version 5, which ended every earlier exemption. This is the only cause that could be reproduced with both records reinstated.

## Fix

The selection no longer ends an exemption. It limits it to the [retirements that its signers saw](repeated-submit-widens-exemption.md).

An exemption whose signers saw a record that stays lost is still void, and is listed after the recovery. So its retirement waits until administrators repeat it, as it does if, before version 5, the exemption preceded the retirement.

## Test

`TestRecoveryCompletesAnExemptedRetirementAgain` and `TestExemptionStillCoversItsRetirementAfterTheSelectionOfVersion5`.

## Cost

None beyond that of the linked fix.

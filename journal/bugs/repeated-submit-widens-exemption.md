# A late or repeated submission widened an exemption

## Found by

A model that tested the fix of [exemption-skips-later-retirements](exemption-skips-later-retirements.md).

## Symptom

At protocol version 5, `admin submit` of a signed `exempt-keys` proposal also covered retirements that began after the signing. A key could be left with too few holders to sign. A second recovery did the same with an exemption that the first had voided.

## Cause

An exemption covered the operators that were retiring when its record was applied. A first submission that is already in effect adds no record, so the same proposal could be applied later. A second recovery proposes the records of an abandoned branch last.

## Fix

An exemption covers the members whose `retire` record lies below the ledger size that it names. The ledger accepts it only if that prefix has the signed root, so it covers the same operators on every branch. Coverage is derived from the action records, and the table has its version 4 format again. An index in the operator's row was rejected, because a retirement can begin under an earlier release, which would not write it.

## Test

`TestExemptionDoesNotCoverARetirementAfterItsCheckpoint`, `TestSecondRecoveryDoesNotWidenAVoidedExemption`, and `TestLateSubmissionDoesNotWidenAnExemption` with the real commands.

## Cost

One ledger rule changes at version 5. While an exempt key has a retiring holder, each repair scan and each completion of a retirement reads the index of all actions and redraws, and their records since the earliest open retirement.

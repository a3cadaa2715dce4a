# An exemption that covered nobody succeeded

## Found by

A model that tested the fix of [exemption-skips-later-retirements](exemption-skips-later-retirements.md), as a lead.

## Symptom

At protocol version 5, `admin exempt-keys` before `admin retire` exited with 0, and the retirement then waited for the key.

## Cause

Nothing required that an exemption covers a holder.

## Fix

The leader refuses an exemption that names a current generation and covers none of its members. That is no ledger rule, so a recovery still reinstates such a record. A superseded generation is accepted, because a key may move while administrators sign. So is a key whose covered holder has retired meanwhile, so that the command is safe to repeat.

## Test

`TestExemptionThatCoversNoHolderIsRefused`, and `TestLateSubmissionDoesNotWidenAnExemption` with the real commands.

## Cost

The submission of an exemption can read every action record, outside the replica's event loop.

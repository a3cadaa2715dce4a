# An unrecorded exemption of version 4 let a recovery reopen a retirement

## Found by

A model that tested the fix of [recovery-reopens-exempted-retirement](recovery-reopens-exempted-retirement.md).

## Symptom

At protocol version 4, a key had an exemption for one operator. After the backup, administrators retired a second holder, exempted the key again, and selected version 5. After a recovery that holder stayed retiring, and nothing was listed.

## Cause

At version 4 the API treated the second exemption as a repeat, and recorded nothing. The reinstated selection of version 5 then limited the first exemption to the first retirement.

## Fix

An exemption that covers another retirement is recorded at version 4 too. The record was always valid there, so no ledger rule changes.

## Test

`TestExemptionOfALaterRetirementIsNotRedundantAtVersion4` fails without the fix.

## Cost

One record per such exemption.

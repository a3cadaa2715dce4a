# An exemption also covered every later retirement

## Found by

A model that tested the administrators' commands.

## Symptom

A key with 11 offline holders was exempted, so that one operator could retire. Ten later retirements completed at once. With 20 holders, the key could neither sign nor be reshared.

## Cause

The ledger stored an exemption by generation alone.

## Fix

From protocol version 5, an exemption covers only the retirements that [began before it was proposed](repeated-submit-widens-exemption.md). Repeating the command covers later ones.

Earlier versions keep the bug, because their ledgers must replay unchanged.

## Test

`TestExemptionDoesNotCoverALaterRetirement` in `internal/replica/ledger`, also across the selection. Its variant at version 4 is an expected failure.

## Cost

`exempt-keys` must follow `retire`.

# `admin approve` and `admin submit` accepted an authority change whose number was taken

## Found by

A model that read the clients.

## Symptom

Both went on with a proposal although the profile held another change with its number. A replica that had missed that change could have adopted the second.

## Cause

Only the referee compared the number.

## Fix

The CLI refuses such a change before it signs or sends it. A repetition of the known change still succeeds.

## Test

`TestProposalWithATakenNumberIsNeitherSignedNorSent` in `cmd/keyforge`. It does not include the replica that has missed the change.

## Cost

None.

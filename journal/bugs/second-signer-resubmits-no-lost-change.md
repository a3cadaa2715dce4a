# A second signer resubmitted no lost authority change

## Found by

A model that tested the administrators' tools.

## Symptom

With a quorum of 2, a disaster lost a change that only the first signer's profile knew. If the second signer ran `admin submit` for the next `replace-node-key`, no replica adopted it, and the recovery could not start.

## Cause

[The resubmission](lost-change-blocks-key-replacement.md) read the earlier changes only from the submitting profile.

## Fix

It takes them from the proposal, which carries them with their signatures, if they extend the profile's.

## Test

`TestSecondSignerResubmitsALostAuthorityChange` in `cmd/keyforge`.

## Cost

While the referee is unavailable, submitting such a proposal also resubmits a predecessor that the profile has dropped with `key reconcile --accept-loss`.

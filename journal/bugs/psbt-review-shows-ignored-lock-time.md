# The review showed a lock time that had no effect

## Found by

A model that tested Keyforge against the public bug reports of other signers.

## Symptom

An approver read that a transaction could not confirm before 2040. It was final at once.

## Cause

Consensus ignores the lock time if every sequence is 0xffffffff.

## Fix

The review then has lock time 0.

## Test

`TestLockTimeIsShownOnlyIfASequenceEnablesIt` in `internal/chain/bitcoin`.

## Cost

None.

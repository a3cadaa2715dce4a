# `share recover` omitted closed vaults

## Found by

A model that read the rescue commands.

## Symptom

Without a public key, the command promises all of the operator's shares. It silently omitted those of closed vaults, which a tenant needs after a late deposit.

## Cause

It selected current generations, and a closing supersedes the last one.

## Fix

It also derives a generation that a closing superseded. It skips one whose epoch is not in the key file, because that erasure is intended, and would otherwise fail every later run.

## Test

`TestClosedVaultsAreRecoveredUnlessTheirEpochIsErased`.

## Cost

One more read per superseded generation of a stored epoch. Not measured.

# A vault whose 16 committees all fail gets no key

## Found by

The model that designed it.

## Symptom

If each of a vault's 16 committees has over ten silent members that the ledger shows online, the vault waits until the pool or the VRF key changes.

## Cause

The seeds of the draws repeat after 16 attempts.

## Fix

**Open.** That limit keeps a compromised leader from aborting sessions until it draws a committee that it controls, and the ledger cannot tell its aborts from honest ones. A higher limit only moves the bug, and raises that leader's odds. New draws at the capped delay of 33 s would give it 2,600 a day. The bug needs more than ten faulty members in every one of the 16 committees, which is beyond the fault model, and they must answer probes: other silent operators become offline, which changes the draws.

## Test

`TestVaultWhoseCommitteesAllFailGetsNoOther` is an expected failure.

## Cost

None.

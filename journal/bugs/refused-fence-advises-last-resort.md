# A refused fence led to the advice of the last resort

## Found by

Seed 2541 of the simulation, at 977f9c92.

## Symptom

All witnesses refused the fence with "the signature of administrator-1 is invalid". The command then advised more operators, a later backup or `--accept-loss`, although the witnesses held every acknowledged entry.

## Cause

A change of the administrators had reached one replica, and no operator, before the disaster. The new administrators signed the fence, and two other replicas restored, so nobody could show the change to the witnesses. Refusing was correct. The advice was wrong, the manual named `--authority` only for a profile that lags, and the simulated administrators never signed a second fence.

## Fix

If more than f witnesses refuse the fence, and it is invalid under the latest authority that they have shown, the refusal wraps `ErrFenceSigners`. The command then advises a new fence under the operators' longest `.authority` file. The simulated administrators follow that advice once, and only if their own authority is later than every operator's. The repetition must succeed.

The fence file could carry its authority changes instead. But a restore would then spread every unconfirmed change, also the replacement of a replica's key whose [new key file is lost](lost-node-key-change-blocks-recovery.md).

## Test

`TestRestoreRefusesAUsedOrUnsignedFence`, `TestRefusedFenceSignersAdviseANewFenceAndNoLastResort` and `TestAdministratorsSignAnotherFenceIfNoWitnessKnowsTheirChange`.

## Cost

The administrators sign twice, and need the replaced keys until their change is confirmed.

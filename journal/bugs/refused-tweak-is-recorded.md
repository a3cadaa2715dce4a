# A signature with an unusable tweak was refused after its record

## Found by

A model that tested the clients and connectors.

## Symptom

`Sign` with a tweak for an Ed25519 key answered `invalid_argument`, but the audit log showed a signature, and the request ID was used.

## Cause

The leader applied Schnorr tweaks only when it assigned the certified record. ECDSA tweaks were already checked before.

## Fix

The API applies visible and hidden tweaks to the public key first. That also refuses a value beyond the group's order, and one that yields the identity.

## Test

`TestUnusableSchnorrTweakIsRefusedBeforeItsRecord` fails without the fix.

## Cost

One more scalar multiplication per tweak.

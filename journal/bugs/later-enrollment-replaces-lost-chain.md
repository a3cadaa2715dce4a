# A later enrollment replaces the chain that lost keys pin

## Found by

A model that fixed [the opposite case](lost-chain-grants-export-of-later-key.md).

## Symptom

A recovery loses a chain's activation and keys that pin it. A host then enrolls other keys. Its `authorize-export --public-key` for a lost key prints a grant that opens the later chain, or fails if the recovery key differs.

## Cause

The `.chain` file holds one chain per tenant, and a grant one opening.

## Fix

Open. A profile with an earlier copy of the file grants the export.

Keeping both chains is not enough: with one recovery key, only the holders know which of them a lost key pins. A grant would have to carry both openings, which released holders do not decode.

## Test

`TestLostKeyIsGrantedAfterTheEnrollmentOfALaterChain` in `client` is the expected failure.

## Cost

None.

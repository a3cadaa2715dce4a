# An unattested link succeeded in every upgraded cluster

## Found by

A model that listed the code that is kept only for old programs.

## Symptom

If no replica returned attestations, a replacement of the spending key succeeded with a warning in any cluster whose genesis precedes version 6, however long ago it was upgraded.

## Cause

The SDK allowed for replicas of c5569bf2, which lack `AttestLink`. It also omitted `scheme` for them.

## Fix

Both exceptions are deleted. Release 0.5.0 has the method and the field.

## Test

`TestReplacementWithoutAttestationsFailsInAClusterOfAnEarlierRelease` in `internal/replica/apiserver`.

## Cost

Against replicas before 0.5.0, a replacement takes effect and ends with exit status 3, and a create with an explicit Schnorr scheme is refused.

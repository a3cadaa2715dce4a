# The manual's rule destroyed every backup of a key file

## Found by

A model that followed the manual through a rotation.

## Symptom

"Destroy a backup once `operator status` no longer lists its oldest epoch" applied to every backup that the manual had asked for, so the current epoch secret had none.

## Cause

The backup after a rotation holds the old epoch too, and the manual asked for none after the erasure.

## Fix

The rotation ends with another backup. Earlier ones are destroyed only after that, and only if the key file lacks no epoch.

## Test

No Go test, since only the manual changed. The script encoded the old rule. Its port takes the last backup only if the manual asks for it, and shows the bug with the manual of 36c4681.

## Cost

One more backup per rotation.

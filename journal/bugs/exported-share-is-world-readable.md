# The manual's `share export > FILE` gave a file that every user could read

## Found by

A model that tested Keyforge as a custodian would.

## Symptom

With umask 022 the share had mode 0644, without a warning. So did the output of `share recover`.

## Cause

The shell creates the file.

## Fix

Both commands make a regular output file owner-only before they print a share, and fail if they cannot. A user who opened the file before that would keep access, so the manual also sets the umask. Every other command writes its secrets itself, with mode 0600.

## Test

`ecdsa.txtar` and `hsm.txtar` check the modes under umask 022, and fail without the fix.

## Cost

`sudo -u USER keyforge share export > FILE` fails under umask 022, because USER cannot change the file. The error names the remedy. A pipe is not checked.

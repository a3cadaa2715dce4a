# An administrator's command tried a wrong PIN twice

## Found by

A model that tested key commands.

## Symptom

`admin add-auditor`, like every command that signs a change, ran a failing key command twice. Three such attempts lock many devices.

## Cause

The command first asks the replicas for their authority changes, and ignores every error, so that a key can sign offline. That included the failure of the certificate's key, which then signed the change.

## Fix

That failure ends the command, and `admin approve` too.

## Test

`cmd/keyforge/testdata/scripts/hsm.txtar` counts two attempts without the fix.

## Cost

None. A device that needs over 10 s to refuse is still asked again.

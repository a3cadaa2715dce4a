# `replace-vrf-key` could succeed with an earlier run's key

## Found by

A model that read the fix for pending changes.

## Symptom

After a lost response, a later `replace-vrf-key` exited with status 0 and replaced nothing, if its probe reached only replicas that lacked the first change.

## Cause

The command took the probe as proof that the pending change was not in use yet.

## Fix

It also asks the leader, which confirms that its ledger is current. Without that answer it signs a new change.

## Test

`TestStaleProbeDoesNotVoidAReplacementOfTheVRFKey` in `cmd/keyforge` fails without the fix.

## Cost

One more request when the command is repeated.

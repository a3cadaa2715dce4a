# A chain that root copied into a group's directory locked the service out

## Found by

A model that tested the fix of [root-command-locks-out-service](root-command-locks-out-service.md), of which it is a regression. No release had it.

## Symptom

A service's profile got a `checkpoint_file` in a directory that root owns and the service's group can write. After root had run `status`, the service's client failed to start.

## Cause

A copy beside a checkpoint file got its directory's owner, with mode 0600.

## Fix

Every copy gets the owner and mode of the chain file that was read.

## Test

`TestChainCopiedBesideACheckpointFileTakesTheAccessOfItsSource` fails without the fix. The scripts of both bugs pass.

## Cost

None.

# Every reset emptied the `.authority` file

## Found by

A model that tested the clients.

## Symptom

`key reconcile --accept-loss` and `ResetCheckpoint` returned the profile to the genesis keys until the next response. Other commands called the checkpoint damaged meanwhile, and permanently if the reset was killed.

## Cause

The [reset](lost-authority-change-splits-clients.md) asked for the changes with a request whose response is an empty message. The handler then writes nothing, and the replica attached the changes only at the first write. So all replicas seemed to have none.

## Fix

A replica also attaches them when the handler returns. The SDK sends a pin, so that the response of an earlier release is not empty either.

## Test

`TestResetKeepsTheAuthorityFileIfTheReplicasHoldItsChanges` and `TestEmptyResponseCarriesTheAuthorityChanges`.

## Cost

None.

# A command by root copied a chain to a file that the service could not read

## Found by

A model that tested the clients. No release had it.

## Symptom

A service read its private key through an ACL, and its profile got a `checkpoint_file`. After root had run `status` with that profile, the service's client failed to start.

## Cause

[Every client copies its chain](retargeted-profile-link-drops-chain.md) when it starts, and each copy got the owner and mode of the private key, without its ACL.

## Fix

A copy gets the owner and mode of the chain file that the client has read, [also beside a checkpoint file](root-copy-locks-out-group.md).

## Test

`TestCopiedChainDoesNotTakeTheAccessOfThePrivateKey` in `client` fails without the fix. The script that found the bug passes.

## Cost

None. An ACL of a chain file is still not copied.

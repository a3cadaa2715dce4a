# A new target of a profile's symbolic link dropped the host's chain

## Found by

A model that tested the fixes of credential chains.

## Symptom

A host enrolled through `current.toml -> v1.toml`, without `checkpoint_file`. Once the link named an identical `v2.toml`, the host had no chain, so `authorize-export --public-key` needed the referee. A host that had added `checkpoint_file` likewise lost its chain with the file beside the profile.

## Cause

[An earlier fix](profile-chain-file-breaks-hosts.md) kept the chain only beside the link's target, and an inherited chain only in memory.

## Fix

A client also reads the chain file beside each link to its profile. When it starts, it copies its chain and the history to its own chain file. Without `checkpoint_file` it also copies them beside each link, then and at each save. A copy is marked, and hides no original. Only a save replaces an original. So a target at which a client saved a chain keeps that one, also if the link returns to it after an enrollment of other keys.

| rejected | why not |
|---|---|
| A symbolic link to the target's chain file | A deployment deletes its old directories |
| Unmarked copies | They hide a later enrollment in the original file |

## Test

The first three tests of `client/chain_copy_test.go` fail without the fix. Two expected failures there show the link that returns, and a new directory, in which nothing names the earlier chain file.

## Cost

A chain file, a history and a lock file beside each link, and the field `copy`, which earlier releases ignore. An enrolled client reads each chain file once more when it starts. One without a chain reads the files beside its links whenever it reloads its own.

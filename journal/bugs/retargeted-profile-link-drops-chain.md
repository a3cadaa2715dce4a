# A new target of a profile's symbolic link dropped the host's chain

## Found by

A model that tested the fixes of credential chains.

## Symptom

A host enrolled through `current.toml -> v1.toml`, without `checkpoint_file`. Once the link named an identical `v2.toml`, the host had no chain, so `authorize-export --public-key` needed the referee. A host that had added `checkpoint_file` likewise lost its chain with the file beside the profile.

## Cause

[An earlier fix](profile-chain-file-breaks-hosts.md) kept the chain only beside the link's target, and an inherited chain only in memory.

## Fix

A client also reads the chain file beside each link to its profile. When it starts, it copies its chain and the history to its own chain file. Without `checkpoint_file` it also copies them beside each link, then and at each save. A copy is marked, and hides no original. Only a save replaces an original.

Each chain also has the time of its enrollment, which exceeds that of the chain it replaces. A later copy of another chain takes precedence over an original. That covers a link that returns to an earlier target, and a running client whose link has moved on, which a model that tested the clients found.

**Open:** nothing in a new directory names the earlier chain file.

| rejected | why not |
|---|---|
| A symbolic link to the target's chain file | A deployment deletes its old directories |
| A copy beside a link to the profile's directory | Paths such as `/var/run` have links too, whose directories the client must not write |
| The histories, or the files' times, instead of a field | A repeated enrollment of earlier keys changes no history, and one file holds several tenants |
| Unmarked copies | They hide a later enrollment in the original file |

## Test

The first three tests of `client/chain_copy_test.go` fail without the fix. So do `TestProfileLinkThatReturnsKeepsTheLatestChain` and `TestRunningClientAdoptsALaterEnrollmentAtANewLinkTarget`. An expected failure there shows the new directory.

## Cost

A chain file, a history and a lock file beside each link, and the fields `copy` and `enrollment_time_ms`, which earlier releases ignore. An enrolled client reads each chain file once more when it starts. It reads the files beside its links whenever it reloads its own. After the clock is set back, an enrollment that bypasses the link can lose to the link's copy, until it is repeated through the link.

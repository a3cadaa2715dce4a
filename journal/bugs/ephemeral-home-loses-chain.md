# An enrollment was lost with a container's home directory

## Found by

A model that tested [the client's state file](../client-state.md). No release had it.

## Symptom

A profile without `checkpoint_file` enrolled in one container, and created keys in the next. The second checked no pin, printed `pinned true` and exited with 0. c5569bf2 had kept the chain beside the profile. A user without a home directory saved nothing at all.

Also, once a state had imported a pending chain, it kept that chain after the CLI of c5569bf2 had enrolled other keys. An upgrade uses both programs side by side.

## Cause

The chain was only in the user's state directory. That survives a deployment to a new directory, but not a new home directory.

## Fix

Such a profile also saves its chains in `PROFILE.chain.state`, with the access of its private key. The copy supplies a tenant that a state lacks, also to a running client. A failed copy is a warning.

At its start, a client replaces a pending chain if an imported file has replaced that same chain by one that the state has never had. This order needs no clock.

No file helps a host that has never enrolled, or has lost every directory. So a client without a chain now logs a warning at its first pinned key.

| rejected | why |
|---|---|
| Require `checkpoint_file`, or refuse pinned keys without a chain | Both break documented use |
| Copy a state beside `checkpoint_file` to the user's directory too | That setting is how a user says where the state belongs |

## Test

`TestEnrollmentReachesAProfileWithAnotherHomeDirectory` and the three tests after it, and `TestStateFollowsAnEarlierReleaseThatSupersedesItsPendingChain`, in `client`. `TestProfileWithoutACheckpointFileHasTheLatestChainInEveryDirectory` no longer requires that an enrollment writes nothing beside the profile. The first test requires that of every other use.

## Cost

A running client keeps a pending chain that only an imported file has superseded, and refuses the new pins, until any client starts with its state.

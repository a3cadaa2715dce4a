# A profile link that returns past a `checkpoint_file` keeps a superseded chain

## Found by

A model that tested the fix of [retargeted-profile-link-drops-chain](retargeted-profile-link-drops-chain.md).

## Symptom

A link moved from a profile without `checkpoint_file` to one with it, and the host enrolled another recovery key. After the link returned, `key create` refused every new key with "verification failed", and advised `spending-key enroll`. The reverse order did the same, as did edits of one profile.

## Cause

Only a chain beside a profile had an enrollment time and was copied beside the link. A chain beside a checkpoint file therefore neither superseded nor was superseded.

## Fix

That chain has an enrollment time too, so a later enrollment of other keys beside the profile supersedes it when a client starts. Its save also replaces an earlier enrollment of other keys beside the profile and its links. A chain of 36c4681 gets no time, because it may belong to another cluster.

**Open:** a host that has enrolled only with `checkpoint_file` has no chain without it. A running client with `checkpoint_file` sees an enrollment without it only after a restart, or after a save by another such client. A chain that 36c4681 saved, and one beside the profile that the enrolling user cannot write, stay outdated. So does a lost chain, by the fix of [active-chain-superseded](active-chain-superseded.md).

| rejected | why not |
|---|---|
| Always copy the chain beside the profile | Every host with `checkpoint_file` would get files there, and one that root creates [can lock a service out](root-command-locks-out-service.md) |
| Reload the files beside the profile for each key | A running client with `checkpoint_file` would fail once that directory is unreadable |

## Test

In `client`, `TestProfileThatReturnsPastACheckpointFileKeepsTheLatestChain`, `TestRunningClientAdoptsALaterEnrollmentWithACheckpointFile` and `TestSaveWithACheckpointFileReplacesOnlyASupersededProfileChain` fail without the fix. `TestProfileChainDoesNotSupersedeAChainWithoutAClusterID` fails without its exception. `TestKnownIssueRemovedCheckpointFileLeavesNoChain` and `TestKnownIssueRunningClientMissesAnEnrollmentWithoutItsCheckpointFile` are expected failures, as are `TestKnownIssueEnrollmentDoesNotSupersedeAChainWithoutAClusterID` and `TestKnownIssueUnwritableProfileChainStaysOutdated`.

## Cost

A save with `checkpoint_file` reads the chain files beside the profile. If it cannot write one, that stays outdated. A replaced one keeps its owner and mode, but not an ACL.

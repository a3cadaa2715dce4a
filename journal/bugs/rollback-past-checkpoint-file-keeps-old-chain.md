# A profile link that returns past a `checkpoint_file` keeps a superseded chain

## Found by

A model that tested the fix of [retargeted-profile-link-drops-chain](retargeted-profile-link-drops-chain.md).

## Symptom

A link moved from a profile without `checkpoint_file` to one with it, and the host enrolled another recovery key. After the link returned, `key create` refused every new key with "verification failed", and advised `spending-key enroll`.

## Cause

Only a chain beside a profile has an enrollment time and is copied beside the link. A chain beside a checkpoint file therefore neither supersedes nor is superseded.

## Open

No fix was attempted. The client fails closed, and its advice ends the fault. Earlier changes to the precedence of chain files caused several regressions.

## Test

`TestKnownIssueProfileLinkThatReturnsPastACheckpointFileKeepsAnOutdatedChain` is an expected failure.

## Cost

None.

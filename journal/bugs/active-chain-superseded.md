# A canceled pending chain supersedes the active chain beside `checkpoint_file`

## Found by

A model that tested the fix of [rollback-past-checkpoint-file-keeps-old-chain](rollback-past-checkpoint-file-keeps-old-chain.md), which caused this regression.

## Symptom

A running service with `checkpoint_file` had pending keys A. Its host enrolled keys B without that setting. Another host canceled B and enrolled A again. The service saved A as active and created keys. After a restart it refused them with "verification failed".

## Cause

Only the enrollment times decided between the two files, and the save of an activation keeps the time.

## Fix

Beside a checkpoint file, an original that the host has seen active takes precedence over a chain that it has never seen active, at the start and at each reload. This is what applied to that pair before the regression. No file is written for it.

| rejected | why not |
|---|---|
| Give the save of an activation the current time | The replicas' claim of an activation would then overwrite the tenant's later enrollment beside the profile |
| Apply the rule between profiles without `checkpoint_file` | A link that returns to an earlier target would get the chain back whose activation a recovery has lost |
| End the precedence once a recovery has lost the activation | The canceled chain would return, and `enroll` would no longer protect the lost one |

## Test

`TestPendingProfileChainDoesNotSupersedeAnActiveChainOfACheckpointFile` in `client` fails without the fix. `TestKnownIssuePendingEnrollmentDoesNotSupersedeALostChain` is an expected failure.

## Cost

If a recovery loses an activation, and the host enrolls other keys without `checkpoint_file`, the profile with it keeps the lost chain until the other profile has saved the new one as active.

If no client saw A become active, B is the host's latest enrollment and applies, as it does with a single profile. The error advises the repeated `enroll`.

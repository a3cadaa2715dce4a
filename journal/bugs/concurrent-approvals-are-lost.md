# Concurrent approvals of one file overwrote each other

## Found by

A model that tested Keyforge as a custodian would.

## Symptom

Several `signature approve` commands exited with 0, and the file lacked some of their approvals. A review found the same in `admin approve` and `referee recover --proposal`.

## Cause

Nothing locked the file between its last read and its replacement. The administrators' commands did not read it again at all. A symbolic link was replaced instead of its target.

## Fix

`fileio.UpdateFile` locks the file, reads it, joins the approvals and replaces it. The key signs before that, so a slow device blocks nobody. The lock is on the file itself, because approvers may be different users who cannot share a lock file.

## Test

`approvals.txtar` and `administration.txtar` approve concurrently, and fail without the fix. `TestConcurrentUpdatesAreAllKept` and `TestApprovalsOfTwoCopiesAreJoined` cover the parts. `TestRecoveryKeepsAnApprovalThatIsWrittenMeanwhile` covers `recover --proposal`. It showed that the command counted the missing signatures before the join, which is fixed too.

## Cost

A command waits while another one writes. A directory that is synchronized between machines shares no locks, so approvers there still need copies.

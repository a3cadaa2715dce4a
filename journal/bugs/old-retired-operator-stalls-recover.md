# A retired operator of 36c4681 delays `referee recover` until its timeout

## Found by

A model that tested retirements with recoveries.

## Symptom

An operator had retired while it ran 36c4681, and was still running. After a recovery from an earlier backup at version 5, the referee served within a second, but the command succeeded only at its `--timeout`.

## Cause

The recovery makes that operator retiring again, so the listing asks it for its branch, which that release cannot decode. The command's last listing waits for it until the deadline.

## Fix

Open, and not attempted, because it was found shortly before the release. The request could follow the operator's announced version. Upgrading that operator avoids it.

## Test

`TestKnownIssueListingAsksAnOperatorThatRetiredAtVersion4ForItsBranch` is an expected failure.

## Cost

None.

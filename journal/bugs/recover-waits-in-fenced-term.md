# `referee recover` waited ten minutes in a term that a later fence had stopped

## Found by

A model that ran the commands of a recovery in wrong orders on real processes. No release has the bug.

## Symptom

Two replicas were restored with one fence, and a third with a later one. `recover` committed the earlier term, waited for its whole timeout, and exited with 3. A last resort after a fence from a fast clock did the same. The manual's remedy, to begin again at step 1, failed too: the three replicas that were not restored again rejoined in the stopped term, and overwrote the two that were.

## Cause

The command waited only for service. The manual did not say that at most two replicas may keep a disk that the restore has not written.

## Fix

The command fails as soon as the leader's status shows so many fenced witnesses that the others are no quorum. Its error, the replicas' remedy and the manual say to empty the other data directories.

A refusal before the commit was rejected. A later marker does not show every later fence, since a restore can be interrupted, and one lying replica could block the recovery with a forged one.

## Test

`TestMisorderedFencesShortenNoDiskAndNameTheRemedy`.

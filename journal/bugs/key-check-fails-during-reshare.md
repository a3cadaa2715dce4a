# `key check` called a healthy key unusable

## Found by

A model that checked keys while they were reshared, and just after all replicas had restarted.

## Symptom

If a reshare completed during the check, `key check` failed and listed up to 30 honest holders as failed. Just after a restart of all replicas, it once counted 17 holders.

## Cause

A holder that has the new generation answers a challenge for the old one with an empty proof. The leader blamed nobody for that, but gave the result to the client.

A check also challenged each holder only at its start, so it missed those that had not yet connected to a new leader.

## Fix

If the generation changes during a check, the leader checks the new one. A holder that connects during a check is challenged then, and a check with fewer than 21 proofs waits for such holders until its timeout.

## Test

`TestKeyCheckFollowsAReshareThatCompletesDuringIt` and `TestKeyCheckChallengesHoldersThatConnectDuringIt`. The count of 17 was not reproduced with real processes.

## Cost

The check of a key with fewer than 21 reachable holders takes 3 s. No change of format or protocol.

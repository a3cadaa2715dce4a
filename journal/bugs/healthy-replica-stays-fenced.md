# A replica stayed fenced after one interrupted catch-up

## Found by

A model that tested the [fix for failing catch-ups](diverged-replica-is-never-fenced.md), with real processes. No release has the bug.

## Symptom

A replica copied the log over a slow link, which failed once. Two others were killed 35 s later, and the copy completed. The three running replicas elected no leader until a fourth started.

## Cause

After one failed catch-up, every later one counted as waiting. So the peers [fenced](../rejoin.md#fences) the replica until it ran, and by then both holders had stopped.

## Fix

Announcements show no progress, and older builds must decode them. So a catch-up counts as progress once it has lasted 5 s, and each further failure doubles that, up to 43 minutes. A fixed limit would never fence a replica that refuses each long state transfer.

## Test

`TestReplicaWhoseLaterCatchUpContinuesIsNotFenced` fails without the fix. `TestReplicaWhoseLongCatchUpsFailIsFenced` covers the doubling.

## Cost

A replica whose catch-ups take over 5 s to fail is fenced only after several of them, and a peer that restarts counts them anew. A fence still binds if both holders stop before a catch-up has reached its limit.

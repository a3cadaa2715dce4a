# A replica that repeated its rejoin was never fenced

## Found by

A model that tested the [fix for withdrawn replicas](withdrawn-replica-is-never-fenced.md), with real processes.

## Symptom

A replica ran on a disk of another branch, with another Raft term at its applied index. It refused every peer's entries, and served nothing. With a second replica down, one restart of a third stopped the referee until an administrator acted.

## Cause

Such a replica does not withdraw. It takes each grant, and returns from the catch-up within a second. Each change of phase restarted the 30 s after which its peers [fence](../rejoin.md#fences) it.

## Fix

Once a boot has returned from a catch-up to the rejoining phase, its later catch-ups count as waiting too, until it runs. So do those of a peer that the local cold rejoin has omitted. Without that second rule, a restarted replica dropped its inherited fence at the peer's next catch-up, and the test's fourth restart failed.

## Test

`TestReplicaWhoseCatchUpsFailIsFenced` fails without the fix.

## Cost

A healthy peer could [stay fenced](healthy-replica-stays-fenced.md) until it ran.

# A withdrawn replica was never fenced

## Found by

A model that tested recoveries. It was reproduced in the package's harness, not with real processes.

## Symptom

One replica had [withdrawn](diverged-replica-keeps-serving.md), and another was down. After one of the other three restarted, the referee waited for an administrator. It would have continued had the withdrawn one been stopped.

## Cause

A withdrawn replica announces itself as rejoining, so no peer counted it as down. The restarted replica's [fence](../rejoin.md#fences) therefore omitted it, and it promises none of its own.

## Fix

A peer that stays in that phase for 30 s while a leader is known is fenced like a silent one. That needs no new message, which earlier releases could not decode.

## Test

`TestRestartBesideAWithdrawnAndADownReplicaNeedsNoAdministrator` fails without the fix.

## Cost

None in formats or speed. As for a silent replica, a restart within those 30 s still waits.

# Operators that followed a recovery dealt keys for the lost machines

## Found by

A model that tested the fix of [lost-machines-stop-operator](lost-machines-stop-operator.md).

## Symptom

After a recovery, the lost machines returned, and the pool's configurations named their leader. A create on them succeeded. The key did not sign, and the recovered referee neither held nor listed it.

## Cause

That fix ignored only a lost machine's forks, retained records and erasures. Operators still sent it heartbeats and joined its sessions. With three outdated addresses, the stop at the fork had prevented the create before, so this was in part a regression.

## Fix

An operator's link ignores a replica until it proves the followed recovery, or a later one: its announcements, heartbeat requests, session messages, lookup responses, epoch statuses and choices of a branch. Inventories, retained records, export responses, probes, addresses and authority changes still pass, as for a refused ledger, so a later recovery from an older backup works.

No record names the recovery from a backup at protocol version 3. So each batch that extends the pinned checkpoint limits the requirement to what its replica has proven. An abandoned branch extends it only after `operator replay --reset-checkpoint`.

**Not covered:** an operator requires no proof while it streams from a replica that withholds its own. Requests that [a coordinator relays](coordinators-relay-for-lost-machines.md) name no branch. Administrators must still disable lost machines.

## Test

`TestOperatorsDoNotDealForLostMachines` fails without the guard, and also recovers again from the older backup. `TestOperatorServesItsPinnedLedgerWithoutTheFollowedRecovery` fails without the limit.

## Cost

After a recovery, operators ignore a restarted replica until it has a certified checkpoint. An epoch status that precedes the proof is repeated within a minute.

An operator [requests a proof](lost-proof-marks-operator-offline.md) that it lacks.

# Coordinators relay for lost machines

## Found by

A model that read the fix of [operators-deal-for-lost-machines](operators-deal-for-lost-machines.md).

## Symptom

After a recovery, the lost machines returned and elected a leader. For about two seconds it issued keys, and obtained signatures for a tenant that the recovered referee had revoked. Then its ledger showed the operators as offline, because they ignore it.

## Cause

Operators take a unanimous session and a signature request from a coordinator, and neither names a branch. A coordinator took session assignments from every replica.

## Fix

Partial. A coordinator drops the session assignments of a replica that has proven an earlier recovery than its leader. It already signed only for that leader. So one that reaches the recovered leader relays nothing for lost machines.

**Open:** a coordinator that reaches only lost machines, such as one that returns with them.

| rejected on paper | why |
|---|---|
| Require the latest recovery that the coordinator has seen, as operators do | It stores no ledger, so it forgets that at a restart. It also has no pinned checkpoint that could lower the requirement, so a later recovery from a backup of version 3 would get no signature, and one replica with the proof of an abandoned recovery could stop them all |
| Operators require the branch in each request | It changes signed formats |

## Test

`TestLostMachinesDoNotDisplaceTheRecoveredLeader` fails without the fix. `TestKnownIssueCoordinatorsRelayForLostMachines` is an expected failure.

## Cost

After a recovery, a restarted replica that takes the lead before it has sent its proof loses its assignments until the previous leader's announcement expires. Those sessions become disputes.

# A host with a slow clock cannot replace the spending key just after a last resort

## Found by

A model that tested the last fixes on real processes.

## Symptom

With a clock that was 240 s slow, `spending-key enroll` failed with "dated before the disaster recovery", with and without approvers. With 120 s it succeeded. 0.5.0 has no such refusal; 5ace86d7 added it.

## Cause

`computeLinkSequence` [ignored](../link-order.md) a `next_policy_epoch` that was over 150 s ahead, and used the local time, which `checkNewLink` refuses. By reading, the same happens after any other link.

## Fix

Replicas omit a record that a fast leader has dated, by their own clocks. Only the machine with the recovery key limits the reported time, to five minutes after its clock. So with an offline key, the host may be slow by any time.

A limit must stay on that machine. Without one, three replicas could report a time in 2106, and no link could follow the one that it signs. At a lag of five minutes, its authorizations to sign have expired too.

That left a machine whose clock is over five minutes slow. It now signs the link with its own time, and a [binding](../link-bindings.md) shows the referee that the link follows the last resort.

## Test

`TestSlowClockReplacesAKeyAfterALastResort` in `internal/replica/apiserver`, and `TestOnlyTheMachineWithTheRecoveryKeyLimitsTheReportedTime` in `client`. `TestSlowRecoveryMachineReplacesAKeyAfterALastResort` covers lags of six minutes and of 20 years.

## Cost

Three replicas can date the link of a host that holds the private recovery key 300 s ahead, instead of 150 s.

# No status reported a failing write of an authority change

## Found by

A model, as a lead. Another reproduced it.

## Symptom

A replica that could not write `NAME.authority` reported no problem. An operator then [confirmed no revocation](unstored-authority-change-is-confirmed.md), and its status did not say why.

## Cause

The first failure was logged, and the repetitions were silent.

## Fix

The store keeps its latest error. It is a problem in the replica's own status, and so in `keyforge_referee_problems`, and a warning of `operator status`.

`keyforge status` shows the leader's problems. Sending a follower's to the leader was rejected, because it needs a new message, and the metric already raises an alert.

## Test

`TestStatusReportsAnUnstoredAuthorityChange` in `internal/testbed/e2e`.

## Cost

None.

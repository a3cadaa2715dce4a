# An offline approver saw change as an unexplained payment

## Found by

A model that tested withdrawals as a custodian would.

## Symptom

A withdrawal of 0.07 bitcoins from the vault's own address showed a second payment of 0.93 to an approver without a profile.

## Cause

Such an approver takes the chain code from the request, and an input at the vault's own address does not confirm it. Counting the output as a payment is right, but nothing said why.

## Fix

The line names the path that the request claims, and how to verify it. JSON has `unverified_change_path`. The amount still counts as a payment.

It cannot count as change: the chain code derives from a secret of the tenant, so nothing in a request can prove it, and under a forged one the output is the author's to ransom.

## Test

`TestUnverifiedChangeIsNamedAndCountsAsPayment` in `internal/chain/bitcoin`.

## Cost

None.

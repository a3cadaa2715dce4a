# Two load balancers blocked the calls that need two replicas

## Found by

A model that tested the clients.

## Symptom

If one connection led to a replica without a quorum, `ReplaceSpendingKey`, `ReopenKey` and the audit timed out for good. If both led to one replica, it counted twice.

## Cause

Those calls use one link per endpoint, never reconnected it, and counted endpoints.

## Fix

Results are counted by the TLS key of the replica. With fewer than five endpoints, a link that fails or repeats a replica reconnects for the next round.

## Test

`TestAgreementBehindTwoLoadBalancersReachesTwoWorkingReplicas` in `client`.

## Cost

Such a call can take a few seconds more to find a second replica. It times out if all endpoints always lead to the same one.

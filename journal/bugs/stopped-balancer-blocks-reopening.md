# One of two load balancers, once stopped, blocked the calls that need two replicas

## Found by

A model that tested the clients.

## Symptom

`key reopen`, `spending-key status`, `signature list` and the replacement of a spending key exited with status 3 while one balancer refused connections. The other led to five healthy replicas. A closing vault closed.

## Cause

[Spare links](two-balancers-stall-on-paused-replica.md) join a round after 250 ms, and the round ended with its endpoints' calls. A refused connection ends at once, so they never ran.

## Fix

A round that needs two results, has one, and could not connect to an endpoint continues until a spare link has a response. Other rounds end as before, since they can use one result or report a failure.

## Test

`TestAgreementBypassesAStoppedLoadBalancer` in `client` fails without the fix. The script that found the bug passes on real processes.

## Cost

During such an outage, each of those reads takes 250 ms more, or some seconds until a connection reaches another replica. If no second replica is reachable, a round lasts its timeout of 5 s.

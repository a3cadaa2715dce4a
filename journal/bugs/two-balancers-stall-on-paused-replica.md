# Behind two load balancers, a paused replica failed the calls that need two

## Found by

A model that tested the clients.

## Symptom

With two random TCP balancers and one paused follower, 43 of 96 runs of `spending-key status` and `signature list` took 5 s or more, and 10 of them timed out.

## Cause

`callEndpoints` used one link per endpoint, so a round that included the silent replica lasted its whole timeout.

## Fix

With fewer than five endpoints, the spare links join a round after 250 ms. Each probes and reconnects until it reaches a replica that the round has not, and only then sends the request. Final refusals now count once per replica, like results.

Sending the request on all five links at once was rejected on paper: with two direct endpoints, it transfers each audit page five times.

## Test

`TestAgreementBehindTwoLoadBalancersBypassesAPausedReplica` in `client`. On real processes, none of 96 runs failed, and 3 took 6 s.

## Cost

While a round is overdue, each spare link sends four probes a second, and makes at most one handshake a second. A round still times out if every spare link also reaches the silent replica.

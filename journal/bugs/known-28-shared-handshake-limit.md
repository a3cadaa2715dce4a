# One caller can use up the handshakes of a load balancer

## Found by

The model that designed it.

## Symptom

While one unauthenticated caller starts over 500 handshakes a second through a load balancer, other callers' new connections through it are delayed or refused.

## Cause

The limit is per source address, because it must apply before any public-key operation.

## Fix

**Open.** Nothing tells the callers apart at that point. The balancer would have to pass their addresses, as with the PROXY protocol, which needs a new setting for the trusted balancers. Dropping the limit would let the same caller use up the replica's processors.

## Test

`TestOneCallerUsesUpTheHandshakesOfALoadBalancer` is an expected failure.

## Cost

None.

# One caller can use up the handshakes of a load balancer

## Found by

The model that designed it.

## Symptom

While one unauthenticated caller starts over 500 handshakes a second through a load balancer, other callers' new connections through it are delayed or refused.

## Cause

The limit is per source address, because it must apply before any public-key operation.

## Fix

**Open.** Nothing tells the callers apart at that point. The balancer would have to pass their addresses, as with the PROXY protocol, which needs a new setting for the trusted balancers. Dropping the limit would let the same caller use up the replica's processors.

Other orders of the waiting handshakes were built and run in virtual time, with 5,000 arrivals a second from one address:

| order | a caller after a burst of 3,000 | callers during the flood |
|---|---|---|
| First in, first out, as now | refused | 102 of 1,099 served |
| Last in, first out | served | 113 of 1,099 |
| Random | refused | 91 of 1,099 |

The second would pass the test, but helps nobody during a flood. Any order serves indistinguishable arrivals at the same rate, here a tenth.

## Test

`TestOneCallerUsesUpTheHandshakesOfALoadBalancer` is an expected failure.

## Cost

None.

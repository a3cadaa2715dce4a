# Reads fail if five load balancers reach one replica

## Found by

A model that tested the [reads that need two replicas](../two-replica-reads.md) on real processes, before their release.

## Symptom

A profile listed five round-robin TCP balancers, which all chose the same replica for their first connections. `key get` and `key list` failed at their timeout, although all replicas were healthy. With four balancers they succeeded.

## Cause

The SDK took five endpoints for the five replicas, and so never replaced a connection.

## Fix

Once two links have reached one replica, the SDK treats its endpoints as load balancers. It then replaces a connection that repeats a replica or fails, in every read that needs two.

## Test

`TestAgreementBehindFiveLoadBalancersReachesASecondReplica` fails without the fix. The script passes.

## Cost

The first such read takes over a second, because no younger connection is replaced.

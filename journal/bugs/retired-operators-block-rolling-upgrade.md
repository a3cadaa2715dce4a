# Running retired operators kept upgraded replicas unready

## Found by

A model that tested the upgrade from 36c4681. No release has the bug.

## Symptom

With 15 of 50 operators retired and still running, the first three upgraded replicas called themselves impaired and failed `/readyz`.

## Cause

A replica compared its count of operators, which omits removed ones, with the counts of earlier releases, which include them.

## Fix

Before protocol version 5, a replica adds its connected, removed operators when it tests for a shortfall of a quarter. It still reports the count without them, so they cannot impair an upgraded peer.

## Test

`TestRemovedOperatorsOfEarlierReleasesImpairNoReplica` fails without the fix. It sets the counts directly; the upgrade of real processes was checked by a script that is not in the suite.

## Cost

Before version 5, connected, removed operators can hide a shortfall of as many others, unless fewer than t remain. That test still omits them, so an upgraded replica is impaired if the pool has fewer than t running operators and its earlier peers count at least t.

# A leader that reached fewer than t operators kept leading

## Found by

A model that tested the replicas under partial partitions, by reading. The test reproduced it.

## Symptom

Of 31 operators, four were down and seven did not reach the leader. Every create failed, although its peers reached 27.

## Cause

The leader collects the receipts of a disputed key, and is its last runner. It handed over only if it lacked a quarter of its peers' operators.

## Fix

It also hands over if it reaches fewer than t operators, and two peers reach t. Faulty operators can cause that only if fewer than t honest ones run, in which case they can stop every session anyway.

In a larger pool, a disputed session still aborts if more than f of its members [do not reach the leader](leader-cut-from-operators-refuses-signatures.md). A create then draws another committee.

## Test

`TestKeyIsIssuedWhileTheLeaderReachesFewerThanThresholdOperators` fails without the fix.

## Cost

None.

# A pool that became slow aborted every dispute

## Found by

A run of 3,000 operators on one busy machine. A model reproduced the aborts in virtual time.

## Symptom

Disputes aborted after 4 s with about 20 members unanswered. In the test, one member is silent and the others need 1.9 s per answer. All five sessions of a create abort, and so would all later ones.

In another run, a new leader marked 2,592 healthy operators offline.

## Cause

One timeout covered both the collection of the dealings and their acknowledgement. It grows with the observed delay, but only t acknowledgements give a sample, so it stayed at 4 s. That this caused the first run's aborts is inferred.

The offline operators had [not connected yet](../large-pools.md#availability-changes-without-a-fault), at the start of the cluster. With 600 operators on 4 cores beside 8 busy loops, the first leader marked about 40 offline in the same way. Three later leaders, each after a SIGKILL under load, marked none, and none of 243 disputes aborted. An operator without a link cannot answer, so that rule stays.

## Fix

The acknowledgements get a whole timeout after the grace period of the t-th dealing. Disputes still abort while more than f members need over 4 s per answer, which is longer than a probe allows.

## Test

`TestPoolThatBecomesSlowAbortsNoDispute` fails without the fix. The run with 3,000 operators was not repeated.

## Cost

A dispute whose t dealings arrive after a delay d, and which then lacks acknowledgements, aborts about 2d later. No change of format or protocol.

# A leader with a wrong clock committed an expired proposal, and refused valid requests

## Found by

A model that tested with a clock offset on single processes. Its history checker reported the refusal.

## Symptom

For about 2.5 s after the leader's clock went back two hours, `admin submit` committed an expired proposal, and `authorize-export` was finally refused.

## Cause

The ledger compares an expiry with the time that the leader gives the record. Only signature requests took account of a clock that the leader knew to be wrong.

## Fix

Such a leader dates the records of administrators and tenants by the replicas' median clock. Refusing them instead would delay a revocation.

Two wrong clocks beside a stopped replica leave no majority for either time. That is three faulty replicas, and is not corrected.

## Test

`TestLeaderWithAWrongClockJudgesExpiriesByTheMedianClock` fails without the fix.

## Cost

None. No ledger rule changes.

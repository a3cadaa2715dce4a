# An old and a new replica disagreed on a spending key's status

## Found by

A model that tested the clients.

## Symptom

During the upgrade from 36c4681, a profile with one old and one new endpoint could not read, enroll or cancel a spending key that had become active after a delay.

## Cause

Only the new replica set `activated_after_delay`, and the SDK compares whole responses, including unknown fields.

## Fix

A replica sets the field only if the request has `include_activation`. The SDK disregards it in the comparison, and takes it from either response.

## Test

`TestSpendingKeyStatusHasTheActivationOnlyOnRequest` and `TestSpendingKeyStatusesOfTwoReleasesAgree`.

## Cost

If two replicas of 36c4681 agree first, a cancellation after the delay still succeeds, as in that release. One faulty replica can make a cancellation fail while nothing is pending.

# A finished cancellation discarded the next enrollment

## Found by

A model that tested the clients.

## Symptom

`CancelEnrollment` returned while nothing was pending. A delayed copy of its request then canceled an enrollment that the tenant had made afterwards.

## Cause

In case its status was stale, the SDK signed a cancellation of the next sequence. That has no expiry.

## Fix

The SDK signs only the sequence that it has read. If its second status shows a pending key, the call fails. Two replicas show a stale status only under a compromised leader, which could also omit the cancellation, so the next sequence protected nobody.

## Test

`TestCancellationNeverNamesTheNextEnrollment`.

## Cost

None. An earlier SDK still signs the next sequence.

# A corrected clock left the end of an enrollment delay late

## Found by

A model that checked request histories.

## Symptom

Eleven holders' clocks were an hour fast when a late enrollment started. After their correction and the end of the delay, the tenant could not sign, also after a restart. `status` named no problem.

## Cause

A holder stored its wall-clock time at the notice, and nothing corrected that.

## Fix

The holder also measures the delay's age on its monotonic clock, and stores it once a minute. The start is the earlier of the stored time and the current time minus that age. Earlier releases ignore the added field.

Clamping a future start to the present was rejected: it misses a start that has passed by the time of the correction, and lets a briefly slow clock shorten the delay for good.

## Test

`TestDelayStartFollowsTheCorrectionOfAFastClock` in `internal/pool/operator`.

## Cost

One write and sync a minute during a delay, and for one `enrollment_delay` after an upgrade. A holder whose clock was fast stays late by its downtime during the delay, plus about a minute per restart, and at most by the offset.

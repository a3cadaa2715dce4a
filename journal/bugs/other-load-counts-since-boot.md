# An operator took the machine's load since its boot for the current one

## Found by

A model that measured [the monitor's timer slack](../operator-overhead.md).

## Symptom

The same program applied the slack in four saturated runs, and then in none. On cores that were 96% busy, the meter returned 70 every second. An ECDSA signer used the same meter: it kept its additional threads on a saturated machine that had mostly been idle, and gave them up on an idle one that had mostly been busy.

## Cause

`readProcessorTimes` adds each core's times to its reading. `OtherProcessMeter` passed its previous reading, so the difference of two readings was the total since the boot.

## Fix

The meter starts each reading from zero.

## Test

`TestOtherProcessMeterKeepsOnlyItsLatestReading` fails without the fix. The earlier test covered only the computation from two given readings.

## Cost

None. The ECDSA rates have not been measured again.

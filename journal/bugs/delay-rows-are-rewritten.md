# Each enrollment made every operator rewrite all recent delays

## Found by

A model that tested the clients. No release had it.

## Symptom

An operator wrote 5 KB for one enrollment, and 11 KB after 663 superseded ones. Its memory grew with every enrollment.

## Cause

[An earlier fix](corrected-clock-keeps-late-delay.md) stored each delay's age in that delay's row, kept all rows in memory, and rewrote those of the last `enrollment_delay` at each notice and once a minute.

## Fix

One row holds the operator's cumulative uptime. A delay's row is written once, with the uptime at its start, and read when a request needs it. A row of 36c4681 gets its uptime at the next start, so one that was written during a rollback is not taken for an old one.

## Test

`TestDelayRowIsWrittenOnce` in `internal/pool/operator` fails without the fix. `TestDelayOfAnEarlierReleaseAgesFromTheUpgrade` covers the rollback.

## Cost

One more row, which earlier releases ignore, and one database read per request of a tenant with a delayed enrollment, as in 36c4681. A start still scans the rows.

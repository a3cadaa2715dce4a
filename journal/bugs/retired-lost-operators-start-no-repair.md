# Retiring lost operators started no repair

## Found by

A model, on real processes.

## Symptom

Lost operators were retired with `--immediate`. Their keys kept their margin, so none had been repaired before. None was repaired afterwards either, and `status` reported none, until the leader changed. A verdict on a lost operator did the same.

## Cause

The planner scanned again only when `HolderChangeIndex` advanced, which happens when an operator starts or stops being a live holder. A lost operator was none before its departure.

## Fix

The planner compares each operator's status, and whether it is lost, with the registry of its last scan. Those are all of an operator's inputs to a scan's repair counts. `status` uses the same comparison to decide whether its counts are current.

Advancing the index at every change of status was rejected. It would be a ledger rule, and each completed retirement would void the scan on which the others of its batch rest.

## Test

`TestDepartureOfALostOperatorRepairsItsKeys`, for both kinds of retirement and a verdict.

## Cost

One more pass over the registry per maintenance tick, and one more scan after a completed retirement while keys still name a departed operator.

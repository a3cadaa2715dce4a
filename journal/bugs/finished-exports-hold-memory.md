# Finished exports used up the memory of the API

## Found by

A model that read the code. The test reproduced it.

## Symptom

After about 100 sequential exports within a minute, by seven or more callers, a replica refused exports and large responses, although no call was running.

## Cause

A replica keeps the last 4 MiB of a stream for a minute, because it cannot tell whether the caller received them. Only their number per caller was limited.

## Fix

Finished streams together hold at most a quarter of the shared memory. Beyond that, the caller that holds the most loses its oldest. Discarding them whenever a reservation fails was rejected: one caller could then discard everyone's.

## Test

`TestFinishedExportsLeaveMemoryForOtherCalls`.

## Cost

Above that limit, an export may fail if its connection breaks after the replica has written the last byte. The end of each stream scans the retained ones; not measured.

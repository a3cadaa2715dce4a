# One tenant's exports crashed a quorum of replicas

## Found by

A model that stressed the API.

## Symptom

200 concurrent `ExportKey` calls for a key with 100 generations exhausted 2 GB on three or four replicas. 500 unread `GetKeys` calls took 2.8 GB.

## Cause

Quotas counted calls per caller, and assumed 512 KiB for each of these.

## Fix

All callers share one budget in bytes. See [memory-bounds](../memory-bounds.md).

## Test

`TestUnreadResponsesOfAllCallersShareOneLimit`, for both methods. It fails without the fix.

## Cost

A few mutex operations per call, and one pass over each message for its size. Not measured. Large concurrent calls get `OVERLOADED` before their count reaches the quota.

# A hedged read outran a test's hook

## Found by

`TestCallThatOverlapsAResetIsSavedWithoutTheReferee`, which panicked once on a loaded machine.

## Symptom

Its `GetKey` failed. The message was not kept, and 1,900 reruns passed.

## Cause

The test issues the key inside the first read barrier, and let all others pass. A client with one endpoint has five links to it. If the first stalls, it sends a copy of the read over another, which passed the barrier before the key existed. "Not found" was then correct. Delaying the first connection by 2 s gives a panic in the same line. Pauses of the whole process do not.

## Fix

The two clients use different replicas, and each barrier of the reading client waits for the key. The assertions are unchanged.

## Test

The same one. With the delayed connection it fails before the change, and passes after it.

## Cost

None.

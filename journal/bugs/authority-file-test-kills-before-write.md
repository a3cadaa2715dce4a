# The test of a damaged `.authority` file killed its operator before the write

## Found by

A model that ran the tests under load.

## Symptom

`TestDamagedAuthorityFileStopsItsNodeOrIsWrittenAgain/operator/emptied` failed once.

## Cause

The test killed the node at its first correct answer, and then read the file. A TLS handshake that brings the change writes the file in its own goroutine. The change applies before that write ends, so other links can make the operator ready meanwhile.

## Fix

The test waits for the expected content while the node runs.

## Test

400 plain repetitions did not show the failure. With the file's lock held for 600 ms, which acts as a slow disk, the old test failed most of 25 repetitions, and the new one none.

## Cost

None.

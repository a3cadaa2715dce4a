# A slow upload timed out, and a stalled one outlasted `--timeout`

## Found by

A model that tested backups to object storage with real processes and a mock of S3.

## Symptom

Through a relay that read 80 KB/s, a page of 4 MB never arrived. A server that did not answer held the command for 40 s, whatever `--timeout` was.

## Cause

The socket buffers took the whole page at once, and the fixed idle timeout of 20 s then ran while they drained. `--timeout` started only after the first failure, and limited no attempt.

## Fix

A bucket's pages start at 256 KiB. They double while a full one is stored within 2 s, and halve when one takes more than 4 s. The idle timeout belongs to the attempt, doubles each time that it expires, and never exceeds what remains of `--timeout`, which counts from the last progress.

A small send buffer was rejected, because a relay has buffers of its own. A timeout in proportion to the page would let a stalled server outlast `--timeout`. Pages do not shrink below 256 KiB, because a server with a high latency would then fall behind.

## Test

`TestPagesOfABucketGrowOnlyOnAFastUplink`, `TestSlowUploadCompletes` and `TestRetryTimeoutBoundsTheWaitForAStalledServer` fail without the fix.

## Cost

Up to four more objects per start with a backlog, and 16 times as many for a backlog on a slow uplink. Below 13 KB/s behind a relay, a backup without `--follow` needs a longer `--timeout`.

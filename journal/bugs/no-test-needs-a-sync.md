# No test failed when a sync was removed

## Found by

A model that read the storage code and the deployment files.

## Symptom

With every sync removed from `fileio`, `filedir` and the archive's writer, their tests passed.

## Cause

Those tests read through the page cache.

## Fix

`fileiotest.RecordSyncs` stops each `fsync` of one thread with a seccomp filter, and records the file's size or the directory's entries at that moment. The product needs no hook. CI's seed of the promise check now has `--power-loss` too.

## Test

`TestContentIsSyncedBeforeItsNameAndThenEachDirectory`, `TestEachDurableChangeIsSynced` and `TestPageIsSyncedBeforeTheHeadThatCountsIt`. Each of the nine syncs was removed in turn, and a test failed each time.

## Cost

These tests need Linux 5.5.

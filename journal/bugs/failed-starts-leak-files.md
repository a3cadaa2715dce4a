# Failed starts on a full disk used up the inodes

## Found by

A model that restarted an operator on a full volume, with real processes.

## Symptom

Each failed start left a file in the database. Once no inode was free, the operator did not start with free space either.

## Cause

Pebble flushes its log to a new table when it opens, and deletes unused files only after it has opened. The test found a second leak: a start that fails later leaves a manifest.

## Fix

Once the store's files are verified, `Open` deletes the tables and blob files from the manifest's next file number on, and the other manifests.

Deleting only empty files was rejected, because a partial table uses the space that an administrator has just freed.

## Test

`TestFailedOpensAccumulateNoFilesAndLoseNothing` fails without the fix.

## Cost

The manifest is read once more at each start.

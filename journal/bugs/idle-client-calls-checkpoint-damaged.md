# An idle client called a valid checkpoint file damaged

## Found by

A model that tested the clients.

## Symptom

After a replica's key was replaced, `Close` advised deleting the file. A process that was behind could also shorten the `.authority` file.

## Cause

A process read the `.authority` file once, and wrote it without reading it.

## Fix

It reads that file again when a saved checkpoint does not verify. A write takes a lock, and keeps a file that has the same changes and more.

## Test

`TestProcessesShareTheAuthorityFile` in `client`.

## Cost

An empty `.authority.lock` file, also beside the key files of nodes.

# A versioned bucket ended the archive after 14 hours

## Found by

A model that tested backups to object storage with real processes and a mock of S3.

## Symptom

On a mock with a limit on the versions of an object, the follower exited, and no restart succeeded. MinIO's limit of 10,000 takes 14 hours at one page per 5 s, and Object Lock forbids deleting versions.

## Cause

Every page and every start replaced `head.json`.

## Fix

A bucket's writer leaves `head.json` alone. It writes the head to `heads-NUMBER`, and takes a new name after eight writes and at each start. The numbers descend, so one request finds the latest. A start writes a head only if the stored one is behind. An archive whose `head.json` has reached the limit continues.

| option | outcome |
|---|---|
| Write the head ever more rarely | Rejected. A restore would not notice the loss of the pages after it |
| No head in a bucket | Rejected for the same reason |
| One immutable head per page | Rejected. It doubles the objects |
| 1,000 writes per name | It has the fewest objects, but the same number of versions, and relies on a server's limit being higher |
| **Eight writes per name** | Chosen |

The names sort between `head.json` and the pages, so 0.5.0 recognizes the archive and never lists them in a scan.

## Test

`TestNoObjectGetsManyVersionsAndTruncationIsStillFound` fails without the fix. On real processes, 0.5.0 and this build extended one archive in turns, in a directory and in a mock bucket. Both verified each state, and this build restored the last.

## Cost

An eighth more objects, and two more requests per scan. 0.5.0 reads only `head.json`, so it does not notice that the last of the new pages are missing.

Not changed: a check still lists every page, which takes 6,000 requests per busy year. It is the only way in which a missing object is found before a record.

# Encrypted archives in object storage

## Problem

An archive needed a machine with its own disk, held every vault ID in plaintext, and was read in full before each record.

## The key

| option | outcome |
|---|---|
| A key file of the archive's own | Rejected. It is one more secret whose loss makes every backup useless, and which nobody tests until a disaster |
| Encrypt to the replicas' public keys | Rejected. Those keys can be replaced, or live in an HSM that only signs. The archiver must also read its own pages |
| Encrypt only the owners | Rejected. Entries show which tenant signs with which key |
| **Derive it from the referee secret** | Chosen. A restore needs a replica's key file anyway |

The archiver takes the secret from two replicas that agree, because one could otherwise make it write an archive that nobody can open. Replicas serve it only from protocol version 6, so that a rollback can still restore.

Directories and backup files were at first encrypted too, which [broke a released command](bugs/verify-backup-needs-a-key.md). They now need `--encrypt`.

## The bucket

The client is minio-go. Its default credential chain can contact a metadata address, so `objectstore` passes static credentials and requires an endpoint. Each page is one immutable object, and a follower polls every 5 s. Rewriting a growing last object would make fewer objects, but it could destroy recorded pages, and it rules out Object Lock.

The tests run SeaweedFS, which starts in 2.2 s. `rclone serve s3` lists objects by their modification time and has no conditional writes.

## Names without conditional writes

A page was named by its start alone, so only `If-None-Match` kept [a late upload](bugs/late-upload-damages-archive-without-conditional-writes.md) from replacing it. The third and the fourth option were not built.

| option | outcome |
|---|---|
| Read the name, then write it | Undone: the late upload still replaced a verified page |
| Write each page under both a plain and a unique name | [Undone](bugs/late-upload-damages-archive-without-conditional-writes.md#an-attempt-that-was-undone): it doubles the storage, and the two releases disagreed about intact and damaged archives |
| A random name per run, and a tree of runs | Rejected. Choosing the longest path needs the whole listing in memory, and a late upload from before a last resort can be the longest |
| The end in the name | Not enough. Two branches can have pages with one start and end, and a reader cannot guess the name of an object that is not listed yet |
| **The end and a digest in the name, and one head per page that names it** | Chosen |

A head is named by its page's start, so a reader finds an unlisted page through it. It also decides between two pages with one start: a late upload has no head, because its command has ended. Two live writers can replace each other's heads, so a head only gives a preference. Where the preferred pages end, the reader continues inside any overlapping page of the same branch. A page's proof covers only its end, so the rest of a page verifies by itself.

A writer lists the latest head before each upload, and exits if that is ahead. This only saves duplicates: the tests hide all listings from both writers.

Release 0.5.0 would silently ignore the new names, so they start with the selection of version 7. A new archive of an upgraded ledger must use them before it has copied that selection, so replicas report their version with the secret, and two must agree.

The cost is one listing per page, and one small object per page instead of one per eight. The numbers of uploads and of versions are unchanged.

## The check before a record

It reads the new pages, the names and sizes of all files, and the next slice of the older files. It first checked only that the first file exists, and so [recorded an archive with a gap](pruning-review.md#fixed). Changed bytes are found within one pass, so some records may precede that. `verify-backup` reads everything.

## What an operator pays

a06c0315 against its parent, on a busy machine. The memory is the mean of 31 idle operators, from `smaps_rollup`.

| | before | after |
|---|---|---|
| Stripped program | 38.7 MB | 39.8 MB |
| Resident memory; its anonymous part | 27.6; 7.1 MB | 27.8; 7.5 MB |
| CPU time of `keyforge version`, median of 60 | 11 ms | 17 ms |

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

## The check before a record

It reads the new pages, the names and sizes of all files, and the next slice of the older files. It first checked only that the first file exists, and so [recorded an archive with a gap](pruning-review.md#fixed). Changed bytes are found within one pass, so some records may precede that. `verify-backup` reads everything.

## What an operator pays

a06c0315 against its parent, on a busy machine. The memory is the mean of 31 idle operators, from `smaps_rollup`.

| | before | after |
|---|---|---|
| Stripped program | 38.7 MB | 39.8 MB |
| Resident memory; its anonymous part | 27.6; 7.1 MB | 27.8; 7.5 MB |
| CPU time of `keyforge version`, median of 60 | 11 ms | 17 ms |

# The archive

## Problem

At cb8afe3 a backup was a snapshot of one replica's rows, written to standard output and then recorded. Following the manual lost keys in four ways, each reproduced:

- `referee backup | gzip > /dev/full` recorded a backup that was never stored, and operators erased their secrets.
- A slow backup that another overtook exited with 0, although its keys' secrets were erased.
- One forged derived row, or a Raft term of 2^63, passed the checks for recording, and the file did not restore.
- A retired operator destroyed its key file, as the manual said, while the latest recorded backup still named it. With 11 of them, the key was lost.

A daily snapshot also lost a day of keys in a disaster, and each one copied the whole ledger.

## What is stored

| option | outcome |
|---|---|
| Snapshots, with more checks before the record | Rejected. Each new table needs another check, and two rounds of features had each missed one |
| The Raft log | Rejected. It holds refused commands and terms, which no signature covers |
| Certified entries with owners and recovery data | Chosen. They determine every table, so there is nothing else to forge |

Every page carries a certified checkpoint and a consistency proof, about 700 bytes. One checkpoint at the end would be smaller, but then a truncated archive would have no certified part.

A page is verified against the authority of the entries before it, extended by the changes that the page itself carries. The first design remembered the changes of earlier pages. A resumed process does not read those, so it could have accepted a page that a restore refuses.

## Private data that nothing proves

A ledger deletes recovery data once its recipients have released it, so an archive that catches up meets disputed keys without any. A lying replica can claim the same. A vault's hash from before protocol version 3 does not bind its tenant.

| option | outcome |
|---|---|
| Accept the page, and refuse to record until a later entry releases the data | Rejected. After a lie, the append-only archive could never be recorded again |
| The same, with a second kind of frame that supplies the data later | Rejected. Another format and another request, and it does not cover owners |
| Ask further replicas until each such item is proved, or two report the same | Chosen. One rule. Only a catch-up over old disputes downloads pages twice |

Replicas sign their pages, because behind a load balancer two links may reach the same one.

Seed 106206 showed that two replicas' word is not enough for a record. A replica omits data that any of its entries has released, but serves only the certified ones. The backup held a disputed key without its data, and ended just before the reshare that had released it. After the restore, a member with a poisoned share had neither generation, and the key was one holder short. A following archive could likewise record in the middle of a catch-up.

| option | outcome |
|---|---|
| Record only if no data is missing | Rejected. Data that the replicas have lost too would block every erasure |
| Keep the data until a recorded backup covers its release | Rejected. Most of a disputed key's size, for as long as no erasure waits |
| **Before a record, copy every committed entry once more** | Chosen, only while newly copied data is missing. The release was committed before the omission, so that round includes it |

The first form of that check raced with the replay. A view reads the current rows, so a release that had just been committed hid the missing data of the view before it, and a following archive recorded that view. A review found this, and a store with a slow commit reproduces it. The check now excludes the replay.

## Fetching

A stream from one replica would need a timer to detect that it withholds entries, and a liar could stay just within it. The archive instead asks the next replica for each page, so a stale or slow one delays only that page. The cost is five small requests a second on an idle cluster.

## Recording

The archive decides from its own replayed ledger whether an erasure waits, so no replica can make it write records. It reads all of its files again before each record. Checking only at the start would let a process that has run for months record a directory whose old files are gone. That read took time in proportion to the archive, and a [bounded check](object-storage.md) has replaced it.

A backup cannot be overtaken unnoticed: it repeats its catch-up until a round copies no record of a longer backup.

The replayed ledger doubles the disk space. Replaying from the start before each record needs no cache, but takes as long as a restore. The cache lies beside the archive, not in it, so that a copy of the archive is append-only and `verify-backup` covers every file.

`head.json` exists only to tell a truncation from an interrupted write. Without it, a missing last file would verify as a shorter archive.

## Retirement

The first idea was a new record for "this operator may destroy its key file". It was not needed: the leader already retires the last epoch of a removed operator, and its erasure waits for confirmations and for a recorded backup. The fault was the advice. An operator now says that its key file may go only once that file holds no secret, which takes four replicas' signatures.

## A damaged backup

`restore` restores the intact part with a warning and exit status 0, while `verify-backup` fails. Refusing by default would need a flag in the middle of a disaster, and nothing is lost until administrators accept the loss that `referee recover` lists. That list did not mention erased secrets until the [review](restore-review.md).

A following process checks the old files beside its fetching. The first version therefore masked damage under a supervisor: each restart appended and reported new pages before the check failed again, so no alert fired. It now deletes its replay when it finds damage, and the next start fails before it reports.

## Measurements

32 cores, 300 operators, three runs each, with the archive on the same cores.

| | result |
|---|---|
| Saturation rate, 70% secp256k1 | Median 1,379,000 keys an hour without the archive, and 1,302,000 with it. The archive took 68 s of CPU time per run, about 5 ms per key |
| Entries not yet reported at saturation | 1,789 to 3,104, or 2.5 to 4 s |
| Keys lost at 200 a second | 6, 2 and 50 |
| Restore of 71,845 keys | 26.4 to 27.8 s, in 195 MB. cb8afe3 needed 716 MB for 20,000 |

The restore kept only 9.5 of 32 cores busy. Reading, hashing and applying a page are serial, and the checks of one page end before the next is read. [restore-speed](restore-speed.md) continues from there.

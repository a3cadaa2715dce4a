# Rebuilding a replica from its entries

> **Superseded in part** by [unapplied-log](unapplied-log.md): a recovery now keeps the keys of a surviving Raft log. Later also by [restore-from-witnesses](restore-from-witnesses.md): the witnesses supply those keys instead, and `--from-backup` is gone.

## Problem

The Merkle root covers the entries, but replicas act on the tables that derive from them. At cb8afe3 three paths took
tables or Raft metadata from one replica.

- `recover --from-backup` adopted the best Raft log, and copied the whole state of the one peer that claimed it. A
  replica that edited one enrollment row and wrote term 1,000 into its marker had the holders sign for a spending key
  that nobody had enrolled. A fork, which one replica can cause, forces this procedure.
- A restore loaded the backup's tables before it corrected them, so one undecodable derived row made a recorded backup
  useless. It also kept the backup's marker, and with term 2^63 no replica could rejoin.
- At protocol version 2, a leader could store any owner for a vault hash. That owner could later spend from the key that
  the real tenant created.

## Design

`ledger.Rebuilder` takes segments of entries with their owners and recovery data, runs the transition function and the
outside checker's verifications, and commits a segment only if all of it is valid. Its only state is the store.

A lossy recovery names a size and a root. Each replica first has a peer prove that this checkpoint extends its own
ledger, and keeps its disk untouched otherwise. It then fetches segments, each with a consistency proof. At the
checkpoint, every replica starts a new Raft log at the same entry, whose term is the authorization's time and whose
index is that time times 2^20.

| option | outcome |
|---|---|
| Copy one peer's state, then replay it and correct the rows, as the restore did | Needs the space of two ledgers, starts again after any failure, and parses forged rows. The peer still chooses the Raft term |
| Rebuild into a staging area and compare the root at the end | The same space, and a lying source is noticed only after the last entry |
| A consistency proof per segment, applied to the live store | Chosen. A few hundred bytes per 4 MiB. It resumes after a crash, changes source at any segment, and fetches only what the replica lacks |
| Keep the best Raft log, and check its ledger against the root | A restored state has no log, and a peer's entry IDs cannot be verified |
| Start the new log after the highest index that the peers report | One peer chooses that number, and can tell each replica another. The index must exceed every old one, or a replica that still runs on the old log answers an append with its commit index, and the leader counts that as a match |

The ordinary transfer stays a copy of rows whose digest two peers confirm. It needs no verification, and so is much
faster.

## What it costs

- Entries that the only surviving disk holds in its Raft log, but has not applied, are lost. They are the last
  milliseconds, and the operators list any key among them.
- A restored replica in a live cluster always copies the whole state, even if the peers' logs reach back to its backup.
- All five replicas must run this release for a lossy recovery.
- Raft indices jump to about 2^51.

## Recovery data

A source no longer has recovery data that a later entry released, so an issue without it cannot be refused. My first
plan was to tolerate that and report it. But a release is rejected if it has no effect, so a replica that lacked the row
would have rejected a record that its peers accepted, and forked. A rebuilt replica therefore stores a marker row, which
counts as the data for every rule. After the last segment it asks each peer twice for the rest, so one source cannot
destroy recovery data by withholding it.

## Owners from before protocol version 3

Such a hash binds the vault ID through its salt, but only the referee secret binds the tenant.

| option | outcome |
|---|---|
| Refuse a ledger with an owner that contradicts its hash | A cluster that a leader attacked at version 2 could never be restored |
| Drop such an owner in a rebuild | The rebuilt replica and a surviving one would judge a spending request differently |
| Check the hash at each use, at every version | Splits a cluster during the upgrade, where cb8afe3 accepts the request |
| Check the hash at each use from version 4 | Chosen. The tenant is whoever the hash and the stored vault ID prove |

A rebuild with the secret finds the real tenant by trying each one. If the vault ID is wrong too, it accepts that owner
only after all four peers were asked. From version 4 such a vault gets a new hash if it has no key yet. If it has one,
nobody can spend through the referee, and its tenant needs `share recover`.

## Speed

A restore of 71,845 keys took 26.4 to 27.8 s on 32 cores, in 195 MB ([archive](archive.md#measurements)). That
extrapolates to 6.3 minutes for a million keys, which was not run. `BenchmarkRebuild` reached 1,043 keys a second with
`-cpu 8`, in one run on a machine with a load of 80, so a small replica misses ten minutes.

In one recovery of real processes, four empty replicas each rebuilt 1,500 keys from the restored one in 2.3 to 2.4 s,
after its restore had taken 1.8 s; the machine had a load above 100. The two steps are consecutive, so restoring the
archive on every replica at once about halves the outage. A replica has one request outstanding, which adds a round
trip per 4 MiB, or about 400 keys.

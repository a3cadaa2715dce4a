# Backing up and restoring the referee

> **Superseded in part** by [archive](archive.md), which replaces snapshots, and by [disaster-recovery](disaster-recovery.md): what a restore verifies, and how lost keys are found. Later also by [restore-from-witnesses](restore-from-witnesses.md): a restore reads the entries after the backup from the witnesses.

## Problem

Replication tolerates two lost disks. Beyond that only a backup remains, and it is always stale. A restore must never replace newer history, and when records really are lost, the administrator must learn which keys.

## What a backup contains

| option | bytes per key | outcome |
|---|---|---|
| The ledger export | 18,000 | Has no vault IDs and no recovery data, so it cannot restore a replica |
| A copy of the data directory | 9,700 | Includes the Raft term and vote, so the replica would count as an intact disk |
| A snapshot of the state's rows in a hash chain, without Raft state | 9,680 | Chosen. The restored replica counts as wiped, so newer history on its peers always wins |

300 operators, 12 cores of a busy machine, one run each:

| keys | backup | verification or restore | CPU per key |
|---|---|---|---|
| 5,000 | 0.4 s, 48 MB | 4.7 s | 3.0 ms |
| 3,000 | | 1.2 s | 2.9 ms |

Verification dominates, because it checks every key record. At this rate 100 million keys need 80 CPU hours, or 2.5 hours on 32 cores. Backups are not incremental.

## Saying what is missing

| source | what it can say | outcome |
|---|---|---|
| The backup | The index and time of its last record | Printed, but it cannot tell whether anything followed |
| The administrator's pinned checkpoint | How many later entries this one profile has seen | The first design (ff83456). An administrator who reads no keys has seen none, and it names no key |
| The operators' share stores | Every later key, with its generation and ledger index | Chosen |

Each key has 31 holders, so the pool keeps a complete list although each operator knows a tenth. A key is listed once 11 operators report it, so 10 cannot invent one. With 300 operators and a backup that lacked 3,000 reshares and 104 new keys, `referee recover --from-backup` listed exactly those 3,104 in 0.14 s. Operators keep shares and not records, so they cannot rebuild the ledger.

## Mistakes

- The first test restored a current backup, so nothing was missing and it showed nothing about stale ones. With a reshare after the backup, holders kept serving the lost generation: none of 31 exported a share that matched the restored ledger. They now derive the ledger's generation, and use the later share only if they cannot.
- A restore marked the state complete before it verified the ledger, so a replica could start from a refused backup. It now unpacks into a subdirectory and renames after verification.
- Only the leader announced moved addresses. A node whose configuration named the leader's old address could never learn the new one. Followers now relay them.

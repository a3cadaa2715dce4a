# Review of the disaster recovery

> **Superseded in part** by [confirmation-quorum](confirmation-quorum.md): the majorities, and the rule for lost operators. Later also by [restore-from-witnesses](restore-from-witnesses.md): the procedure that was reviewed is gone.

## Problem

Restores had broken under each round of features, and their authors' tests had passed each time. So a model that wrote none of the [archive](archive.md) or the [recovery](lossy-recovery.md) first recovered clusters from the manual alone, and only then read the code.

## Recoveries from the manual

The cluster had 40 operators, two tenants and a following archive. Before the archive ended, it retired four operators and destroyed their key files, rotated the pool, replaced a spending key, a replica's key and the VRF key, added an administrator, revoked an auditor and began a closing. Afterwards it admitted six operators, retired six, rotated again, replaced all administrators, the spending key, the VRF key and the keys of a replica and a coordinator, revoked a tenant's certificate, an auditor and the archivist, reopened the vault and created two keys. Then all five replicas lost their disks and `.authority` files.

| variant | result before the fixes |
|---|---|
| The intact archive | Every key signed. No revoked or replaced credential worked |
| One surviving disk, newer than the archive | The same, and no key was lost |
| An archive that was truncated after its recorded size | The same as for the intact one |
| 20 operators down, and 6 with empty disks | The referee waited for a majority, and then the same |
| All replicas killed right after their election | The recovery finished after their restart |
| A second disaster within seconds, with new revocations | Both branches' records were reinstated |
| **An archive that was truncated before its recorded size** | "The list is complete", "The referee serves again", and neither of its two keys signed |
| **The same, then a revocation, then the intact archive** | The keys signed again, and the revoked auditor had access |
| A backup of cb8afe3, with upgraded operators | As the manual says for version 3 |
| **The same, with operators of cb8afe3** | The current administrator was told to "start its replica or correct its address" |

## Findings

### A ledger that is shorter than the recorded backup

`restore` warned of a damaged archive, but could not know whether the intact part was enough. An old, undamaged copy got no warning at all, and the only source of the recorded size was the lost ledger.

| option | outcome |
|---|---|
| `restore` refuses a damaged archive | Rejected. It misses the old copy, and stops a harmless restore |
| Operators report their oldest epoch | Rejected. It misses retired operators, whose key files are gone, and one report proves nothing |
| Operators reinstate every backup record | Rejected. A rotation records up to one a second, and each operator would keep all |
| **Operators keep the latest certified backup record** | Chosen. One honest response suffices, and its root also exposes a longer backup of another branch |

`referee recover` now refuses such a ledger unless `--accept-erased-secrets` is passed, and refuses to decide on fewer than 11 responses. The check is in the command, not in the replicas: administrators must be able to override it, and they sign the ledger's size and root either way. A cluster at version 3 retains nothing, and so has no such check.

### Returning to a better backup

Replicas asked for the records from their ledger's size on. After a recovery from a shorter backup, new records have lower indices than that, so a second recovery from the longer one undid them. The first finding's remedy leads exactly there.

Collecting from index 0 would make each of 3,000 operators send every admission to five replicas. Instead, an operator adds its recoveries to its last page. If the restored ledger lacks one, the collection starts again at the size from which that recovery continued. The record is certified, so no liar can cause that.

### Smaller ones

| finding | fix |
|---|---|
| The manual said that generation 0 marks a lost key. After a rotation, two lost keys were listed at generations 1 and 2, among five harmless reshares | Each line says `LOST KEY` or `lost reshare` |
| A recovery waited for over half of the operators, including those that were lost and repaired away long ago. It could never finish although every key had its holders | Lost operators do not count once 21 have responded. No override is needed, since fewer cannot sign |
| An exemption names keys by ledger index, which is another key's in another branch. The simulation found a second case: it named a generation that the restore had made current again | It is listed, not reinstated |
| Only the leader was asked which records the recovery had omitted | A second replica is asked too |
| A page with both copies of a reinstated record kept the higher index, until the next operator's page corrected it | The lower one is kept |
| `status` advised replacing the leader's key during a recovery, and the probe's error blamed the address for an unknown administrator | Both texts name the real cause, and the manual says what operators of cb8afe3 need |

## What held

Faulty operators cannot reinstate an action that was never committed or reorder records, because each needs three replicas' signatures on its index. An expired or superseded action is reinstated only at its committed position, before whatever superseded it. They cannot stall a recovery either: an invalid entry ends their responses, and endless pages only keep them out of the majority.

## Left as it is

The first and the third were [fixed later](rollback-meaning.md).

- **A revocation is reported before any operator has it.** It is then on three replicas' disks, and within a few round trips on the operators'. Waiting would block an emergency revocation while the pool is unreachable, and step 2 tells administrators to check their latest ones.
- **A stolen archivist key can record a backup that does not exist.** No ledger can verify a disk. A real archive that follows is as long within a second, and without one the recovery now says that its ledger lacks the recorded backup.
- **`restore` exits with 0 for a damaged archive.** It changes nothing but one empty directory, and the next step now checks what matters.
- **After a fork, records of the abandoned branch below the chosen size are not reinstated.** No certified record says where a fork began. The manual lists this limit.

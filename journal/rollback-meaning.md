# What a request means after a rollback

> **Superseded in part** by [witness-writing](witness-writing.md) and [recovery-records](recovery-records.md): a revocation waits for the witnesses, and only the last resort rolls the ledger back.

## Problem

The [review](restore-review.md) left five faults that reading had found. Each gave a wrong result, or could.

## Signed requests of a lost branch

A restored ledger forgets which signatures it has used, and they are public. The review had only stopped an honest leader from reinstating an exemption. So we asked of every signed request what it names, and whether that can change.

| request | names | after a rollback |
|---|---|---|
| Exemption | Ledger indices | **Other keys.** In the test, the first key after the recovery had exactly the lost key's index |
| Closing, reopening | A public key and a sequence | **The same key, against the tenant's later decision.** A replica could replay a closing that the tenant had reopened, until its expiry. A lost reopening could cancel a new closing. Nobody had noticed this one |
| Retirement, revocation of an auditor or archivist | A name | The same party: names are never reused, and admissions are reinstated in order |
| Revocation of a tenant; addition of a tenant, auditor or archivist; admission | A key, or a name that has had one key | The same. Reinstated, and then a duplicate |
| Move, version, authority change, recovery, new spending key | A time, number or term that only grows | Reinstated, and then stale |
| Choice of a branch, backup | A root | Rejected in another branch |
| Pool rotation | Nothing | Reinstated, and then a duplicate |
| Enrollment, its cancellation | Keys and a sequence | Reinstated, so the sequence does not repeat |
| Signature, export | A public key and a message | The same request, for at most its lifetime |
| Redraw | A public key and a generation | The redraw that the tenant asked for and lost, once. The leader chooses when. Left, and stated in security.md |

The first two have tests. The other rows are by reading, and by the existing tests of reinstatement.

| option for the exemption | outcome |
|---|---|
| Name public keys | Rejected. It misses the simulation's case, a superseded generation that a restore makes current again |
| Name the latest recovery | Rejected. A leader could commit it between the restore and the recovery's record |
| **Name the ledger's size and root** | Chosen. It means the same in every ledger that accepts it, so the special case in the reinstatement is gone. The first signer must reach a replica |

For closings, signing the recovery's scope, as replicas do, would have changed the digest in every SDK and on the offline machine. Raising the sequence to 2^20 times the restart term changes no client, since each adds 1 to what it reads.

Both rules need version 4, because version 3 records no recovery and its transitions are released.

## A revocation that no operator holds

We had refused to wait, because that would block an emergency revocation while the pool is unreachable. That confused the commit with its report: the record takes effect at once either way.

| option | outcome |
|---|---|
| Wait for the archive | Rejected. There may be none, and it has one disk |
| Wait for 11 operators, so that one is honest | Rejected. A recovery hears only a majority, which can miss all of them |
| **Wait for a majority of the pool** | Chosen. It shares an operator with a recovery's majority. That one may lie, but a recovery also waits 3 s for the others, which are a few milliseconds behind |
| Wait for every reinstated record | Rejected. Admitting 300 operators would take 300 rounds of syncs, and a move could not be confirmed by operators that dial the old address |

An operator sends each replica one small message after a sync that advances its copy. It names its last recovery, since its progress in a lost branch would otherwise confirm records that it has never seen. A rejection waits too: the SDK takes one as a sign that its earlier attempt was committed, and would have reported success on the retry.

Not solved: an administrator who removes itself is refused from then on, and the SDK takes that refusal as success.

## A repeated enrollment

The SDK returned at once if two replicas showed the enrollment, although they may be a leader and a follower that it keeps stale.

| option | outcome |
|---|---|
| Always enroll under the next sequence | Rejected. Each of a tenant's hosts would restart the delay |
| The same, and the ledger rejects an equal pending enrollment | Rejected. A restored ledger that lacks the canceling signature request would reject the reinstated one |
| **Repeat it under its own sequence** | Chosen. No record, and harmless on every release. The leader accepts it only while it is in force, and otherwise the SDK reads again and enrolls, or fails |

At version 3 the leader may run cb8afe3, which rejects every repetition, so the second read decides. A compromised leader can still confirm falsely, as it can omit any request.

## The exit status of a partial restore

Refusing a damaged archive would need a flag in a disaster, and a second restore of several minutes. Status 1 would not tell a filled data directory from an empty one. So the intact part restores, and the status is 5. A torn tail beyond `head.json` is no damage, and gives 0.

## A stolen archivist key

| option | outcome |
|---|---|
| A proof of storage | Useless. The thief can read every entry |
| Erase only what every archivist has recorded | No gain with one archivist, and with two, either one's outage stops all erasures |
| Delay erasures after a record | Another timer. It helps only if the real archive is down, and returns within the delay |

We changed nothing. The harm needs a stopped archive and a disaster together, and one backup ends it. [Security](../docs/security.md#a-stolen-archivist-key) says so.

# Erasure and disaster recovery

> **Superseded in part** by [pending-shares](pending-shares.md): members now sync a share before the client has the key. Later also by [restore-from-witnesses](restore-from-witnesses.md): pending shares and the listing of lost keys are gone.

## Problems

- Restoring a backup from before a rotation left its keys without shares: operators had erased the epoch secrets on the leader's word.
- Outcomes reach an operator in batches, up to 500 ms apart. Of three keys created just before all replicas were lost, one had 31 shares, one 4 and one none.
- Members kept a lost generation. That entry pinned its epoch, so no later rotation erased it, and nothing said so.
- `share export` printed a superseded share as a success.

## A key that no operator has seen yet

A member's share is its joint share plus the offset. It knows the joint share when it endorses. The offset is a VRF output of the headers, and the VRF key survives in the replicas' key files. In a dispute, the member does not know which dealers qualified.

`BenchmarkPendingShare` measured the parts: 31 members, secp256k1, elapsed time on a machine with a load average above 100, three to six runs. The last column is computed for 650 keys a second. No option was measured on a whole cluster.

| option | measured | at 650 keys/s |
|---|---|---|
| Write and sync the joint share before endorsing | 0.62 to 2.4 ms per member | 20,150 syncs a second, above the disk's 15,000, and on the critical path |
| Write it without a sync | 76 to 122 µs per member | 1.5 to 2.5 cores; a power loss still loses it |
| Acknowledge once 21 members have stored the outcome | not built | One more round trip per key, and no batching |
| Take the record from the client | not built | Nothing, but clients do not keep records, so no list is possible |
| Keep transcripts in memory, and write the shares when the referee is lost | Unanimous: no work. Disputed: 136 to 148 µs on the leader, and 5,768 bytes and 10 to 13 µs per member | If every key is disputed: 0.3 cores before TLS, and 116 MB/s from the leader |
| **The same, but a dispute sends each member only its excerpt** | Disputed: 117 to 124 µs on the leader, and 1,744 bytes and 0.3 to 0.6 µs per member | 0.1 cores, and 35 MB/s |

The last option is built. `referee recover --from-backup` makes a replica recompute the offsets, and each member verifies the proof. A replica hashes the input itself and, once it has a leader, leaves out its ledger's own sessions: otherwise it would be an oracle for offsets and draws. The first version refused everything with a leader, which lost a key with ten absent members and one holder that was offline during the restore. It also stored shares at any one replica's request; now three replicas must have been disconnected.

It does not cover members that crash together with the replicas. It also does not wait for the delivery of a dispute's excerpts, which are sent before the record is proposed.

A key can be lost in the middle of a reshare, when some members hold each generation and none knows whether the new one was committed. So members keep both, and the export prints both.

## Shares that the ledger lacks

An operator does not know where the histories diverge. Moving every share aside at the reset would be one batch of gigabytes, so the replay marks the entries that it finds, and a paged sweep detaches the others. They are re-encrypted at each erasure. Dropping a lost reshare at once would destroy the key if the backup predates an erasure; it is dropped only once the ledger's generation has dealt a reshare.

## The erasure rule

The ledger checks the confirmations and the backup, so an operator verifies one certified record instead of 21 signatures per key. Considered and rejected:

- One signed watermark per operator ("I hold all my shares up to this index") is smaller than 1.4 KB per reshare. But applying it needs a scan of all keys, or lets one dead key block every erasure.
- Letting the replica record its own backup: a compromised one could fake it. The command hashes the entries that it wrote, and an administrator signs that root.
- Erasing without a backup while the ledger records none. A restored ledger never contains the record of its own backup, so a second restore would meet erased secrets.

## The superseded export

The first guess was an operator that got no answer for seconds. The logs of failing runs showed an operator without any link: it redials every 100 to 200 ms, and the replicas started, elected a leader and reshared within one interval. The export returned the stored share at once, because it knew no leader. It now waits 1 s for one, and needs two replicas' answers, since a certified outcome can be stale.

## A backup's tables

One replica serves a backup, and the recorded root covers only the entries. A restore already replays those, so it rebuilds every row that differs. Refusing the backup was rejected: after an erasure it may be the only usable one. Owners and recovery data are not in the entries, and stay unverified.

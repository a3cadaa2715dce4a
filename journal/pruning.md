# Pruning superseded generations

Every reshare added 11 KB to each replica for good, so ten rotations made a ledger twelve times as large as its keys.

## Invariants

1. Generation 0, the latest generation that t members have confirmed, and all later ones are never pruned. Generation 0 holds the draw and the pin. An unconfirmed generation may be unusable, and then its predecessor's holders are needed.
2. Every leaf hash stays, so no checkpoint, pin or proof of a stored entry changes.
3. A pruned ledger replays by itself to the same rows as a complete one. So no key depends on the archive.
4. A replay accepts a stub only if a certified prune list holds the same one. No source can hide or forge an entry by calling it pruned.
5. Only ledger records decide what is pruned, and each replica checks them. So all replicas have the same rows, which a state transfer compares.
6. An entry is deleted only once a recorded backup contains its list. An archive that follows has then copied its body.

| what if | result |
|---|---|
| The archive is lost, or its record lies | By 3, only the audit of superseded generations is lost |
| A holder is still on a pruned generation | It fetches the current one, whose descriptor carries the summary of its predecessor. If a pruned reshare removed it, the sweep before an erasure finds the later generation and deletes its share |
| A replica serves a stub for a current key | By 4, a page or a peer's segment is refused at once. A file or the witnesses' segments are refused at their end |
| The last resort returns to an older backup | That backup has its own current generations. One that ends before the list of a stub in it restores only up to that stub, and is never recorded |
| The leader lies | Its lists are rejected. It can only delay pruning |

## Options

| option | outcome |
|---|---|
| Keep only the hash, and rebuild from the archive | Rejected. A lost archive or a false record would then lose every key at the next rebuild, and replicas would need access to it |
| A leaf hash that covers a stub and a digest of the rest | Rejected. It needs no list, but changes every verifier, and leaves earlier entries unprunable |
| Accept a stub on which two replicas agree | Rejected. Files and archives could not be verified offline |
| Verify all stubs at the end of a replay | Only where no proof is at hand. One replica could otherwise write a false page into an append-only archive |
| **Record the stubs in the ledger, and delete with a second record** | Chosen. It costs a second copy of about 100 bytes per reshare |

## Disk

`BenchmarkPrunedDisk` in `ledgerbench` reshares 20,000 keys ten times, with synthetic records of real sizes, a replica's store and 16 confirmations per record. It counts table and blob files, so it omits the write-ahead logs and the Raft log. It has no disputed session and no redraw request.

| | bytes per key | ratio |
|---|---|---|
| Fresh keys | 10,037 | 1 |
| Rows after ten reshares | 23,546 | 2.35 |
| Files, without a compaction | 48,900 | 4.88 |
| Files, after a compaction of the entries only (10,000 keys) | 27,000 | 2.70 |
| **Files, after a compaction of all pruned tables** | 24,200 | 2.41 |

A deletion of 20 bytes frees 9 KB, so Pebble sees no reason to compact it. Replicas therefore request that. They wait a minute first, because an idle store never returns to blob files that were too new to rewrite. The tolerated garbage in those files fell from 10% to 4%, since 10% alone would exceed a ratio of 2.5. If deletions are spread evenly over all files, that copies up to 24 bytes per freed byte, in one compaction of the lowest priority. This cost is not measured at a large size.

## Limits

- Evidence is self-contained, and convicts after pruning too. For the offenses that only a session's record shows, the leader [waits for the members' checks](bugs/pruning-hides-an-offense.md).
- Tenants' redraw requests, aborted sessions and reshares from before protocol version 3 stay.
- A ledger export cannot continue on another replica if a prune record lies between the two starts. Into a regular file, it starts again.
- The simulation prunes in one seed of thirteen. `TestPrunedClusterKeepsEveryKeyWithoutItsArchive` does so with real processes.

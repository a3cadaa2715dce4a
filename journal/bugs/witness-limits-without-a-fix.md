# Five limits of the witnesses that remain

Reviews by models had recorded these. A model examined each again while it fixed [the emptied stores](../emptied-witness-stores.md).

## An equivocating leader blocks the restore

With f lying witnesses, two conflicting segments can both lack X denials. Of 31 listings, 11 show one segment and 20 the other. Either the 11 are correct and 10 liars have acknowledged with them, or the 20 are correct and the 11 include the liars. The listings are the same, so no count decides.

One attempt let an operator's certified checkpoint decide, directly or through later segments. `TestRestoreRefusesTwoConflictingSegmentsUntilOneIsDenied` then failed: with two certified branches, of which operators had pinned one, the restore reported no loss and dropped the other. That needs a second compromised replica, but it turns a refusal into a false proof, so the change was undone. `TestKnownIssueEquivocationWithLyingWitnessesBlocksTheRestore` shows the limit.

The same leader can displace old pieces with useless records. A witness cannot read them, and its store is finite. It could refuse pieces instead of deleting those that no backup covers, but one replica would then stop the referee, and so would a missing archive. A following archive keeps every certified entry, and `status` warns without one. Nothing scrubs old files yet, and that was not attempted.

## Disks from before the first witnessed entry

Take replica disks from before a term's first witnessed entry, W witnesses that have lost both directories or lie, and the other n − W silent. Every message and disk is then the same as at the true start of that term with n − W witnesses down. The referee must serve in that case, so it serves in both. Only a wait for more than W witnesses separates them, and n − W silent operators could then stop every new cluster, upgrade and last resort. W such witnesses are more than twice the f of the fault model.

If one of the others does respond, its certified checkpoint could refute the ledger. That was [examined and not built](../emptied-witness-stores.md#what-remains): it may arrive after the first reads, and after a last resort one liar could replay an abandoned checkpoint to stop the referee. `TestKnownIssueOperatorsWithoutBothDirectoriesConfirmDisksFromBeforeWitnessing` shows the limit.

## Lost machines serve exports and backups

Three lost machines that no witness reaches receive exactly what a referee receives during an outage of the witnesses. The manual promises exports and backups during such an outage, which is when administrators and tenants need them most. So one of the two must go, as [for reads](../read-leases.md), and any time limit would end both. An export claims only that its entries are certified, and a lost ledger that lacks a revocation has nothing from after it. The machines stop once f + 1 witnesses reach them, and now stay stopped if those lose their stores. `TestKnownIssueUnreachedLostMachinesServeExports` shows the limit.

A later attempt required the read lease for exports and backups. `TestOverlappingProcessesLeaveExportsAvailableWithoutAReadLease` and `TestOnlyExportsBackupsAndTheStatusNeedNoReadLease` then failed, and it was undone: during an outage of the witnesses, no export or backup would work any more. That risks data, and the known issue shows only certified entries. A flag that overrides the refusal would leave the same decision to a person who sees the same two cases.

A third attempt fixed the part that a client can know. Its pin already excluded the lost machines once it had seen the recovery. But a client without that pin took an export from whichever endpoint it asked first, and `referee backup` ended at the size of the first two, although other endpoints led to the recovered referee. A replica without a lease now sends its certified size with each export and page. The client then asks all endpoints for theirs, and moves on if one is larger, as every ledger after a recovery without loss is. Asking who has a lease was rejected: one liar could claim it, and end all exports during an outage, but it cannot invent a certified checkpoint. `TestExportsAvoidLostMachinesBesideARecoveredEndpoint` fails without that. During an outage of the witnesses, an export or a page takes a round trip more, or 1 s if an endpoint is silent. What remains is a client that reaches only lost machines, or whose other endpoints take over 1 s. It sees exactly an outage.

Machines whose clocks were suspended keep the rest of their lease, because they cannot observe the time that has passed.

## The only archivist records a false backup

The true archivist and the thief of its key send the same messages, and either can answer any challenge by reading the ledger. So neither the ledger nor `status` can know which backup exists. [The earlier options](known-8-false-backup-record.md) stand, and a second archivist removes the risk.

## Two running replicas and three empty disks serve without a recovery

This is no loss. The [rejoin](../rejoin.md#fences) admits the third replica only with the proof that the other three have formed no quorum, so the running two hold every commit. The witnesses check that independently: two running replicas do not replace the first positions, so X stores must confirm the ledger after the election (`TestTwoRunningReplicasDoNotReplaceEmptiedStores`). Refusing would add an outage and protect nothing.

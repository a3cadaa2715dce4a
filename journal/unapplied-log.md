# A recovery uses a surviving Raft log

> **Superseded in part** by [restore-from-witnesses](restore-from-witnesses.md): a recovery reads acknowledged entries from the witnesses, and uses no Raft log.

## Problem

A replica syncs an entry to its Raft log before it applies it, and a recovery continued only from applied entries. The survivor cannot tell which of the others were committed: a follower learns that one message later, and a deposed leader's log ends in entries that its successor replaced.

Applying such an entry is harmful. Its key's members may have deleted their shares after an abort. It also takes the index of a committed record, and a recovery lists and reinstates nothing below its ledger's size.

## Decision

A waiting replica applies its log to a batch that it discards, and reports each resulting entry with its root. The command compares those with the operators' listing, which starts at the end of the applied ledger:

| entry | result |
|---|---|
| Listed at the same index | Used, with all earlier entries |
| A key that is listed without an index | Used if every key since the last such match is listed. Its members hold the shares, and have seen no outcome |
| Another entry is listed at its index, or its key at another index | Not used, nor is any later entry |

The administrators sign the size and root after the last used entry, so no format changes. The replica that holds the log marks its disk as not intact, applies and syncs those entries, and then serves them like any other source.

## Rejected

| option | reason |
|---|---|
| Apply the log at the start, or during the listing | The disk could no longer rejoin if the other disks returned |
| Store the commit index | It misses the last round trip, in which a client can already have the key |
| Use only entries under an operator's certified checkpoint | Outcomes reach operators up to 500 ms after the client |
| Use the whole log, and name the fork at the applied size | It keeps keys whose shares were deleted |

## Limits

A replica reads at most 16,384 commands or 64 MiB of its log. A key for which at most ten holders respond is used only if a later entry is listed with its index. The check for the latest recorded backup uses the applied ledger alone.

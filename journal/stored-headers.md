# Members store the headers that they see

> **Superseded in part** by [operator-storage](operator-storage.md): the headers of open sessions have their own log, with group commit.

## Problem

A dealer and a coordinator can show one header to a single member, and another to the runner. Only that member can convict the dealer, and it kept headers in memory.

## Options

| option | outcome |
|---|---|
| Store them with the lazy sync | Pebble keeps unsynced commits in the process, so a killed member loses the last 5 s. Not built |
| Answer only after the sync | Puts the slowest of 31 disks into every session, and makes a slow disk a reason for exclusion. Not built |
| Copy them to a replica | 31 more messages of 4 KB, to a node that keeps them in memory too. Not built |
| Write them before the answer, and start a sync at once | Built, for every protocol version |

## Why it is sound

- **The answer need not wait.** An endorsement or an acknowledgement counts only in a record with the same headers, and the ledger keeps those. So a member that stops before its sync ends is in the state of one whose message was lost, which no protocol can prevent.
- **No step loses a header.** Commits are ordered. On an outcome the member first stores any evidence and any late header, then deletes the session's row, and then moves its cursor. A crash keeps a prefix of these, and the outcome is delivered again unless all are kept.
- **No honest dealer is convicted.** A stored header is treated like one in memory: evidence needs two different headers with valid signatures under one context, which is the row's key. An honest dealing is a function of the epoch secret and that context. An old disk, a copied one or a duplicate process therefore holds only the one header that an honest dealer can sign.
- **The rows are bounded** by the member's session quotas and its limit of 4,096 late headers. A restored row without an outcome expires like a session.

Released programs ignore both kinds of rows, so an operator can roll back.

## Invalid partial signatures

A coordinator has no disk, and already sent its evidence to all five replicas, of which four dropped it. Now each replica verifies it, keeps one per culprit, and repeats it to the leader every second until the ledger has applied the verdict or would reject it. The evidence is lost only if the coordinator and every replica that received it restart before that. A released leader ignores a follower's copy.

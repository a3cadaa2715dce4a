# Shares that exist before the client has the key

> **Superseded in part** by [stored-shares](stored-shares.md): a create waits until 21 members have stored their shares.

> **Superseded in part** by [witness-store](witness-store.md): members store no share before the outcome, because the key record is witnessed.

## Problem

[disaster-recovery](disaster-recovery.md) kept transcripts in memory, and wrote shares only when the referee was lost. Operators that died with the replicas lost an acknowledged key. Any outcome of a session also deleted its pending share, although a restored ledger can give a session a second outcome.

## Syncing

- A member syncs its joint share before it endorses.
- After a dispute, the leader sends each member its excerpt. At version 5 it proposes a key or reshare only once t members have synced that excerpt. Before, members sync it too, but nobody waits: operators of 36c4681 send no receipt.
- Notices can arrive out of order, so from version 5 a member keeps its share of [each transcript](bugs/stale-notice-replaces-share.md) of a new key or [reshare](bugs/stale-notice-replaces-reshare.md).
- Waiting after the runner's result cost a round trip, and failed two latency tests. So the runner sends the leader its transcript while the key is verified. Only the leader announces, so that it knows which transcript each member holds.

With L members that lie about their disks, 31 - L hold a unanimous key, and at least 21 - L a disputed one. So a unanimous key can be exported with up to 10 liars. A disputed key is listed with up to 10, but is sure to be exportable only with none. The other connected members sync it within the same round trip, and waiting for them would let one member delay every dispute. A compromised replica can skip the wait as the leader, or replace the excerpt of a disputed key until its outcome arrives.

## Deleting

A stray share of a reshare is a sharing of a live key, so ordinary outcomes must delete it. An outcome after a recovery must not, and can arrive before the recovery's record.

- A session is *live* if the operator has neither restarted nor lost three of its replica links since it stored the share. No recovery can have happened, so the outcome deletes the share at once. So does the session's expiry, which bounds what one replica can invent. An inventory ignores live sessions.
- Any other outcome is noted. The share is deleted after three replicas have been connected for 15 to 30 s, in which each repeats its latest recovery, unless a known recovery lies between the session's two records.
- From version 5, that also deletes a new key's share that [an inventory has completed](bugs/aborted-session-blocks-key-file-destruction.md).
- A reconciliation [completes the shares of lost reshares](bugs/absent-operator-keeps-lost-share.md) without an inventory, so the key's next reshare deletes them.
- A serving replica proves the offset of a closed session only if a recovery lies between its records.

## Not done

- Before version 4 no record names a recovery, so the second outcome still deletes the share.
- At version 4, a later session can have a lost one's context, and then replaces a share that no inventory has completed.

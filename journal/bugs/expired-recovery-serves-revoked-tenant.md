# A new disk served during an expired recovery

## Found by

A model that tested the restore.

## Symptom

A recovery waited for operators until its proposal had expired. A replica that then got a new disk served a revoked tenant, and as the leader never reinstated anything.

## Cause

Replicas keep a pending recovery beyond its expiry, but ignored a peer's notice of an expired one.

## Fix

A replica accepts an expired authorization once a second replica has announced that recovery or a later one. An empty disk rejoins only through several peers, each of which sends its notice before any Raft message. One compromised replica still cannot stop the others with an unused authorization. A compromised replica that is one of only two reachable peers can withhold the second notice.

Comparing the restart term with the Raft term fails for a repeated recovery, which does not change the term, and for a notice that precedes the first Raft message.

## Test

`TestNewDiskJoinsARecoveryWhoseAuthorizationHasExpired`. `TestUnauthorizedRecoveryNoticeStopsNoReplica` covers the single sender.

The script's port passes `--accept-erased-secrets`, with which step 3 accepts its 12 responses while the referee still waits for a quorum, and still shows the bug at 36c4681.

## Cost

None. No format or protocol changes.

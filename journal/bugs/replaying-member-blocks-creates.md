# A member that replayed its outcomes blocked creates

## Found by

A model that tested [the wait for stored shares](../stored-shares.md), with the script `replaying-member-blocks-creates`. No release had the bug.

## Symptom

Ten of 31 operators were dead, and an honest one with a tenth of a core ran `operator replay` over 4,000 keys. It still dealt, so keys were issued, but every create failed until the replay had ended.

## Cause

A member sent a receipt only when its stream reached the key. A start with an empty or old disk has the same backlog.

## Fix

A query for a key beyond the cursor turns the stream's next request into a *lookahead*, which starts at that key. The member stores the new keys of that batch, pins its checkpoint and sends the receipts, but keeps its cursor. Shares ahead of the cursor already exist after each rewind, and the stream later applies and audits those outcomes in order.

- A lookahead takes the place of an ordinary request, so the pin never changes under another batch.
- At most every second request is one, so no replica stalls a replay with queries.
- It starts within the pinned checkpoint. Otherwise a false index would make the member refuse an honest replica.
- It stores no reshare, whose pin can depend on earlier outcomes.
- It needs a backlog since a start, a rewind or a change of the link. An overloaded stream would otherwise process its outcomes twice.

Rejected on paper: storing the result of a lookup, whose checkpoint is not checked against the pin, and not dealing during a replay, which leaves too few dealers.

## Test

`TestNewKeyIsStoredAheadOfABacklog` and `TestQueriesNeitherStallABacklogNorRepeatTheOutcomesOfACurrentStream` fail without the fix.

## Cost

A create that needs such a member waits for the batch that it is processing, and for the lookahead. While creates depend on it, its backlog takes up to twice as long.

## A compromised replica

The member first kept one queried index for all replicas, the lowest, so one replica could direct every lookahead to earlier keys. The replica of the stream, or any that the request was hedged to, could also answer it without the key.

The member now keeps an index per replica. They take turns, and a lookahead goes only to the replica that has queried. One that takes over a second to answer gets no turn for ten times the excess, so that it cannot stall the backlog instead.

`TestCompromisedReplicaMisdirectsNoLookahead` fails without that. A create can now wait for one turn of each other querying replica, and once for the 3 s timeout of a silent one. A compromised replica can add a second to every batch of the backlog.

# One process per replica

## Problem

A machine that was paused or cut off can return after its replica was moved to another one. Both processes have rejoined and hold the same key. A peer that restarts has to choose between them, possibly with an empty disk, and without reaching the later one.

## The rule

Each boot signs an *incarnation*: its nonce, and a number above those of all earlier boots.

- Each replica stores the latest incarnation of all five, in the same write queue as its Raft log, and sends that table in every announcement.
- Every other message carries the version of the sender's table, and is dropped until the receiver has merged that version. So a rejoin entry, a poll or a vote never arrives without the incarnations that its sender knew.
- A replica drops all messages of a boot that is not the latest in its table. A process that sees a later incarnation of its own replica exits. That is only tidiness: it has no quorum without the notice either.

The number comes from the replica's [generation](machine-generations.md#generations) and the wall clock, or is the stored number plus one if that is higher. A process that has an empty disk or a slow clock learns the higher number from its peers, and draws a new boot. It may do so only until it starts to catch up, or three peers have stored its incarnation. If the higher number has a later generation, [only peers with a history count](bugs/old-disk-exits-during-restore.md). So a wrong clock costs a round trip, or at worst one exit, and never safety.

An incarnation that was signed with a replaced key is void, so a thief cannot use up the numbers.

## Rejected

| option | why not |
|---|---|
| A stored list of superseded boots | It grows without bound, and an empty disk never gets it back |
| The latest rejoin entry decides | A cold rejoin has none, a new leader may propose one for a boot that is already dead, and a state transfer skips them. In the state, it would change the digest that old and new builds compare |
| Unsigned numbers, adopted from one peer | One replica could stop the others |
| Unsigned numbers, adopted from two peers | A replica that missed the replacement may hear only one peer and the old process. That is a quorum |
| Marking the superseded data directory | A second process that was started by mistake would cost the real one its disk |
| Sending challenges on every link | A supervisor restarts the old process, which would then supersede the replacement. Now it gets a challenge only from a peer that cannot reach the published address, and answers only if two send one |

## Older builds

They cannot decode the suffix with the table. They draw only odd nonces, so new builds draw even ones, and add the suffix only for an even receiver. An odd boot is confirmed as before, and stops after notices from two peers that remember it. Those now travel on all links. So the rule holds at any protocol version, but only among processes of the new build.

## Limits

A restarted process is a new boot. Only a live replacement's [objection](machine-generations.md#objections) tells a replaced machine from a restored disk.

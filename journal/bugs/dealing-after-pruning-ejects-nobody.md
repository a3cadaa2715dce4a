# A dealing that arrives after its session is pruned ejects nobody

Open. No fix was built.

## Found by

The simulation's check of received cheats, which exempts the case (`discardIfPruned`). A model then reproduced it on real processes, with a proxy that forwarded 10 bytes a second.

## Symptom

A malformed dealing of a reshare arrived 40 s and 940 entries after its session, which was pruned by then. The replica counted it as dropped. Release 0.5.0 promised a verdict within 16,384 entries. No key contains such a dealing.

## Cause

A header's signature covers the hash of the session's descriptor. A stub lacks the committee, so after pruning the replica can neither authenticate the dealing nor find its members.

## Options

The sizes are estimates.

| option | objection |
|---|---|
| Prune no session within 16,384 entries of its closing | A quiet ledger keeps its last 8,000 reshares for good, and a small one is never pruned |
| Withhold only sessions that lack some dealer's header | One absent operator then has the same effect, and a dealer can send a second dealing |
| The dealing carries its descriptor | The cheater omits it |
| Each replica copies the descriptor, exchange proofs and headers of a listed session to its disk | About 12 KB per session, so pruning frees nothing within that age. A replica that gets the pruned ledger by a state transfer has no copy |
| The same in memory | Up to 100 MB, a descriptor read per pruned session on every replica, and a restart loses it |

The last would narrow the case without closing it. A dealer that can delay its dealing until the pruning can also delay it beyond any age limit, or never send it.

## Test

`TestKnownIssueDealingThatFollowsThePruningOfItsSessionEjectsNobody` is expected to fail.

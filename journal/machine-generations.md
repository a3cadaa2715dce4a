# Objections and generations

The code calls these generations *eras* (`replication/era.go`), because a generation is otherwise that of a key.

> **Superseded in part** by [one-running-version](one-running-version.md): the rules for older builds. A [later disk](bugs/old-machine-displaces-its-replacement.md) now outranks a later rejoin.

## Problem

[Incarnations](one-process-per-replica.md) were ordered by start time. So a process that started on a replaced machine followed that of the replacement, and only a count of challengers kept it out. The count was patched twice, and still [lost a key](bugs/missed-address-lets-old-machine-take-over.md).

The only process with a key must start on any disk, and a running replacement must not lose to the old machine. Incarnations alone keep two processes from voting. The rules here only select which one does.

## Objections

- A disk stores its *rejoin number*: that of the last incarnation that started to catch up on it. An empty disk has zero.
- Until a process answers challenges, and so supersedes earlier boots, it sends a *claim* with its boot nonce and rejoin number. Each peer relays that on all its links to that replica.
- A process with a higher rejoin number signs an *objection*, which returns the same way, and the claimant exits. The signature covers the claimant's nonce, so no peer can forge or replay it. Nothing of it is stored.
- The claimant waits 750 ms from the time when it has enough challengers. A live process dials a peer within 200 ms of that peer's start, [also if its host has dropped SYNs](bugs/dropped-syn-admits-old-machine.md) or [left a half-open link](bugs/half-open-links-admit-old-machine.md).
- A supervisor [does not restart](bugs/supervisor-retries-old-machine.md) a process after an objection.

It does not wait in two cases:

- No replica has a history.
- Three running peers know no boot after the disk's last rejoin. A later rejoin would have reached one of them. This is the ordinary restart. A running peer of an older build counts, because it relays nothing.

A rejoin by fence waits too. If it admits the old machine, the witnesses hold every commit (`TestOldMachineThatIsolatedWitnessesAdmitLosesNoCommand`).

## Older builds

A process of 36c4681 or earlier sends no claim, so each upgraded peer decides alone:

- It confirms no such boot within 750 ms of an announcement by a process of this build that has that key and a history. If such announcements [continue for 750 ms](bugs/delayed-announcement-stops-rollback.md), both are alive, and it sends the older one a notice. Two notices stop that. In a cold rejoin, the peer's own wait gives the replacement time to connect.
- Once its ledger has version 5, it confirms no such boot with a history for a replica whose incarnation it has stored, even if the replacement is down. Before version 5 that would forbid a rollback. A replica that was never upgraded, or has an empty disk, still gets far enough to halt with a request to upgrade.

## Generations

The lost machines of a disaster can confirm each other's boots before any recovered replica connects to object. So the upper 36 bits of an incarnation's number are a *generation*, which a replica takes from the wall clock at its first rejoin and at a disaster recovery. A disk of an older build [takes none at its upgrade](bugs/upgraded-lost-disks-supersede-recovery.md), and [nor does an empty disk beside it](bugs/empty-lost-machine-starts-later-generation.md). Other boots keep it, and an empty disk learns it from a peer. If no challenger knows one, as after a restore, the process starts one before it answers. Without that, a surviving disk that started late stopped it (disaster seeds 46, 55 and 124).

The other bits are its age: in milliseconds for 37 hours, then in seconds. With seconds alone, a disk that was rolled back within a second of a boot exited once (simulation seed 115).

## Rejected

| option | why not |
|---|---|
| A generation per machine, identified by `/etc/machine-id`, hostname, `listen` and path (05dc299e) | A stored proof outlives its process, and [stopped the only one](bugs/only-process-exits-at-every-start.md). An empty disk or a new hostname [bypassed it](bugs/machine-identity-admits-old-machine.md) |
| Order by the address record | The old machine often holds that record too, and a move by DNS has none. A process cannot prove at which address it is. After a recovery, or while the referee is down, the right machine has no record and could never win |
| Refuse to answer if the ledger has another address | A mistyped `set-address`, or a power failure before the new machine exists, would stop the replica |
| Peers prefer the process that they currently hear | Two peers that do not hear it still admit the old machine |
| Store the refusal on the old disk | If the new machines are lost, that disk may be the best copy |
| Wait 1.5 s, to outlast a dropped SYN | It failed three tests of fences and polls |
| Skip the wait if two peers report that they hear neither that replica nor a quorum | Peers that redial [report the same](bugs/redialing-peers-admit-lost-machine.md), also with [stricter conditions](bugs/down-replica-lets-lost-machine-skip-objection.md) |
| Honor an objection after the first answer | That answer has superseded the objector, so both would exit |

## What no rule can prevent

While the replacement is silent, the other processes act only on their disks and on each other's messages. In each row those are the same in both histories, so a rule that refuses the old machine also refuses the rejoin on the right.

| with a silent replacement | without one |
|---|---|
| The old machine starts beside running peers, which know a later incarnation | The replacement is destroyed, and the old disk is restored. It must rejoin without an administrator |
| It starts beside two peers that were down since before the replacement, and two on snapshots from before it | No replacement was ever made, and all five stopped in those states. They must resume |

The first loses nothing, because the old disk catches up before it votes. The second loses the keys that only the replacement holds, and takes three old disks, one more than a rejoin tolerates. No address record or version helps there, because none of the five disks holds it. A longer wait only needs a longer pause.

## Limits

- An empty old machine beside its replacement cannot be told from an empty replacement beside the old machine. So a process that still reaches its peers must be stopped before its replacement starts.
- If no objection arrives in time, because the replacement is down, paused, or linked to none of the peers that the old machine reaches, the old machine rejoins as an old disk. The replacement then exits for as long as that process runs. `TestTwoPeersDoNotAdmitOldMachineWithoutRelay` is an expected failure. Beside two more old disks, the [witnesses](bugs/isolated-replicas-vouch-for-old-disks.md) keep the key.
- Peers that run 36c4681 or earlier relay no claim, and confirm any boot.
- Of two processes with equal rejoin numbers, such as a copy of a running replica's disk, the later one wins.
- The clock does not place an old disk after a later generation, after a boot of the same second in a generation older than 37 hours, or after any boot in one older than four years. It then learns the number from a peer, as with a slow clock, and [restarts in its process](bugs/old-disk-exits-once.md) if that happens late.

# Objections and generations

## Problem

[Incarnations](one-process-per-replica.md) were ordered by start time. So a process that started on a replaced machine followed that of the replacement, and only a count of challengers kept it out. The count was patched twice, and still [lost a key](bugs/missed-address-lets-old-machine-take-over.md).

The only process with a key must start on any disk, and a running replacement must not lose to the old machine. Incarnations alone keep two processes from voting. The rules here only select which one does.

## Objections

- A disk stores its *rejoin number*: that of the last incarnation that started to catch up on it. An empty disk has zero.
- Until a process answers challenges, and so supersedes earlier boots, it sends a *claim* with its boot nonce and rejoin number. Each peer relays that on all its links to that replica.
- A process with a higher rejoin number signs an *objection*, which returns the same way, and the claimant exits. The signature covers the claimant's nonce, so no peer can forge or replay it. Nothing of it is stored.
- The claimant waits 750 ms from the time when it has enough challengers. A live process dials a peer within 200 ms of that peer's start.

It does not wait in three cases:

- No replica has a history.
- Three running peers know no boot after the disk's last rejoin. A later rejoin would have reached one of them. This is the ordinary restart. A running peer of an older build counts, because it relays nothing.
- Two running peers each report that, for 300 ms, they have heard neither that replica nor a running quorum. This is a rejoin by fence, for which the referee waits.

## Generations

The lost machines of a disaster can confirm each other's boots before any recovered replica connects to object. So the upper 36 bits of an incarnation's number are a *generation*, which a replica takes from the wall clock at its first rejoin and at a disaster recovery. Other boots keep it, and an empty disk learns it from a peer. If no challenger knows one, as after a restore, the process starts one before it answers. Without that, a surviving disk that started late stopped it (disaster seeds 46, 55 and 124).

The other bits are its age: in milliseconds for 37 hours, then in seconds. With seconds alone, a disk that was rolled back within a second of a boot exited once (simulation seed 115).

## Rejected

| option | why not |
|---|---|
| A generation per machine, identified by `/etc/machine-id`, hostname, `listen` and path (05dc299e) | A stored proof outlives its process, and [stopped the only one](bugs/only-process-exits-at-every-start.md). An empty disk or a new hostname [bypassed it](bugs/machine-identity-admits-old-machine.md) |
| Order by the address record | The old machine often holds that record too, and a move by DNS has none. A process cannot prove at which address it is. After a recovery, or while the referee is down, the right machine has no record and could never win |
| Refuse to answer if the ledger has another address | A mistyped `set-address`, or a power failure before the new machine exists, would stop the replica |
| Peers prefer the process that they currently hear | Two peers that do not hear it still admit the old machine |
| Store the refusal on the old disk | If the new machines are lost, that disk may be the best copy |
| Wait 1 s unless three peers run | It delays each rejoin by fence, and the tests of those failed |

## Limits

- An empty old machine beside its replacement cannot be told from an empty replacement beside the old machine. So a process that still reaches its peers must be stopped before its replacement starts.
- If no objection arrives in time, because the replacement is down, paused, or linked to none of the peers that the old machine reaches, the old machine rejoins as an old disk. The replacement then exits for as long as that process runs. `TestTwoPeersDoNotAdmitOldMachineWithoutRelay` is an expected failure.
- If a peer's host has dropped SYNs, the replacement's next one can take 1.2 s, which exceeds the wait. A delay of 1.3 s admitted the old machine in the unit tests' harness, but real processes have not shown it. A wait of 1.5 s failed three tests of fences and polls, and was not kept.
- A process of 36c4681 or earlier sends no claim, and [can take over](bugs/old-release-machine-loses-key.md).
- Of two processes with equal rejoin numbers, such as a copy of a running replica's disk, the later one wins.
- The clock does not place an old disk after a later generation, after a boot of the same second in a generation older than 37 hours, or after any boot in one older than four years. It then learns the number from a peer, as with a slow clock, and exits once if that happens late.

# Machine generations

## Problem

[Incarnations](one-process-per-replica.md) were ordered by start time. So a process that started on a replaced machine followed that of the replacement, and only a count of challengers kept it out. The count was patched twice, and still [lost a key](bugs/missed-address-lets-old-machine-take-over.md).

## The rule

The upper 36 bits of an incarnation's number are a *generation*, and the rest is its age: in milliseconds for 37 hours, then in seconds. With seconds alone, a disk that was rolled back within a second of a boot exited once (simulation seed 115).

- A disk that has not rejoined on its machine starts an even generation, from the wall clock, and above any that it learns of.
- Its rejoin increments the generation, and the disk stores the machine ID. Restarts keep the generation.
- A boot nonce starts with three bytes of the machine ID. A process whose disk has rejoined exits once it sees a later odd generation of another machine. That of its own machine means an old copy of the disk, and it adopts the generation. It also adopts an even one, so a lost machine can return until its replacement has rejoined.
- A peer adopts a later odd generation without a handshake, and a process sends its own to each peer that it has not confirmed. So the proof reaches peers that dial the old machine, and through them that machine. Its exit closes their dialed link, and they send on the one from the replacement.
- A process answers no poll in its first second, unless two peers run or neither side has a history. A running replacement dials it within 200 ms. This adds 1 s to a cold rejoin.

The proof has the replica's own signature, so one lying replica can relay it but not invent it. Older builds compare the numbers as before. The nonce keeps 38 random bits.

The machine ID is a digest of `/etc/machine-id`, the hostname, `listen` and the path of the data directory. An ID that changes by accident only starts a generation.

## Rejected

| option | why not |
|---|---|
| Order by the address record | The old machine often holds that record too, and a move by DNS has none. A process cannot prove at which address it is. After a recovery, or while the referee is down, the right machine has no record and could never win |
| Refuse to answer if the ledger has another address | A mistyped `set-address`, or a power failure before the new machine exists, would stop the replica |
| Peers prefer the process that they currently hear | Two peers that do not hear it still admit the old machine, and their challenges race with the objections |
| Store the refusal on the old disk | If the new machines are lost, that disk may be the best copy |

## Limits

- If no running peer knows of the replacement, and that is down or unreachable for the peers' first second, the old machine rejoins. Its disk is then an old one. The replacement's rejoin had reached two peers, so with all five in the poll, that takes three old or empty disks, which is outside the fault model.
- Only the count of challengers keeps out an old machine that last rejoined with 36c4681 or earlier, whose ID has changed since, or that has its replacement's ID. It cannot be told from a moved or restored disk. `TestTwoPeersDoNotAdmitOldMachineWithSameMachineID` is an expected failure.
- The clock does not place an old disk after a later generation of the same machine, after a boot of the same second in a generation older than 37 hours, or after any boot in one older than four years. It then learns the number from a peer, as with a slow clock, and exits once if that happens late.

# Rejoining without all five replicas

## Problem

After three or more replicas had stopped, [all five had to run](bugs/restart-needs-all-five-replicas.md). A replica cannot tell an old disk from a current one, so a poll that misses a peer can miss the only copy of a commit. The manual's remedy was to start the missing replicas with empty disks, which takes the same risk, by hand, and without evidence.

Since protocol version 6, the witnesses know every acknowledged entry.

## The rule

After 30 s with two or three peers, a replica polls those. Three of the disks must hold the history, as before. It then asks the replicas with the best log to check that log, and rejoins on the first confirmation.

A check starts after the request, and so after the earlier boots have ended. It applies the unapplied entries to a batch that is discarded, requests new heads, and runs the check after a start on that ledger. It has no peers, so only stores with a first position confirm. A fence, emptied stores and silence confirm nothing. A replica that knows a leader starts no check, so a compromised peer cannot load a serving referee with them.

The check after the election remains, and is what keeps replicas from answering. This one keeps them from voting, so that a wait for the fifth disk does not become a recovery.

| option | why not |
|---|---|
| Elect a leader, and rely on the check after the election | With an old disk, the three start another Raft history. The fifth replica, which has the key, can then no longer rejoin, and administrators must recover |
| Compare the applied ledger | After a crash under load, the witnesses hold entries that the replicas have only in their logs |
| Apply what the poll proves committed | Three logs prove no commit that needed an absent replica |
| Each replica copies the log, and checks it itself | One that was down for a day would replay gigabytes in memory, and asks witness sets that have left |
| Store Raft's position at the witnesses | It changes their format, and a witness cannot verify it |
| Allow only one absent replica | A referee that serves with three replicas would still need four after a power failure |
| No wait | A poll of all five needs no witnesses, and also keeps unacknowledged commits |

## What else had to change

- **Terms.** An absent replica may have led a term with the vote of a disk that is now old. The same term on both branches would give two entries one ID. So the term jumps by 65,536, but not beyond the time in seconds, which a later recovery's term must exceed.
- **Reads.** A running replica with dropped entries can have applied the index that a read awaits. A read now also awaits the term.
- **Fences.** A restarted replica has forgotten its promise, and can now form a quorum with those that it had fenced. That is the counterexample of [`recover --intact`](rejoin.md#fences). It takes 30 s, so a fence whose boot has been silent for 25 s needs a confirmed check. A younger one waits up to 1 s for a contradiction, which covers a holder whose clock stood still.
- **Promises.** A running replica's promise bound until a holder confirmed its withdrawal, so three running replicas could wait for ever. It now ends after 30 s.

## What remains

- If the old disks and the absent replicas are three or more, commits that were never witnessed can be dropped. A replica that has applied them needs an empty disk, and up to f witnesses can have a conflicting head. A poll of five with three old disks has the same effect. The simulation lets the witnesses catch up before it adds an old disk, because its checks take a dropped commit for a fork.
- A compromised replica can confirm falsely. Beside an old disk and absent replicas, the referee then serves nothing until a recovery.
- A ledger before version 7 is never confirmed, because replicas of 0.5.0 keep their fences.

## Evidence

| run | result |
|---|---|
| 900 seeds of the simulation, with the outage in each that can have it | No violation |
| 300 seeds of `TestRandomLongOutages`, with partitions and two old disks | No violation. If any response counts as a confirmation, 7 of 60 seeds fail |
| Real processes, killed twice under 16 concurrent creates; three started again, on a loaded machine | Ready after 32 and 34 s, with all 387 acknowledged keys. The other two then rejoined |

The model checker has no witnesses, and does not cover this rule.

# Rejoining without all five replicas

> **Undone.** Commits 8443c045 and aab35d6f built this rule, and it [allowed two leaders](#why-it-was-undone). The sections before that describe the attempt, and not the product.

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

## Its known limits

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

## Why it was undone

A model that tested the rule on real processes found [four bugs](bugs/rejoin-by-witnesses-elects-two-leaders.md). The old bug only cost availability.

The check shows that nothing was acknowledged *before* it, and stops nobody afterwards. The rule took that for enough, because "the earlier boots have ended". They need not have: two processes can have one replica's key, and then two sets of three replicas share no process. The poll of all five, and a promise that never expires, are what had told the other set or bound it.

| counterexample | the part that allows it |
|---|---|
| Two replicas are partitioned, and a replaced machine boots beside them. The ledger is idle for 30 s, so the witnesses confirm. Its replacement still runs with the other two | The partial poll. The term's jump then lets the stale group win |
| Two holders admit a replacement by the exclusion of its hung predecessor. That resumes beside the two excluded replicas | The promise that ends after 30 s. No poll is involved |

None of the runs above had a second process with one key.

The rule by which [a survivor joins a recovery](bugs/partial-recovery-elects-no-leader.md#a-survivor-becomes-the-third) also waits 30 s, and stays. It needs all four peers and the administrators' signature, and neither a check nor an expiry.

## What a sound fix needs

- **A fence at the witnesses.** Before anyone votes, a quorum of witnesses must durably refuse the absent replicas' segments and lease renewals, and `segment.LeaseWait` must pass. The log is compared with the heads that they report with that fence. A recovery does this by a new witness term.
- **An authority for it.** Administrators sign today's fences. One that replicas sign needs a new record and witness format, must be useless to one compromised replica, and must order two groups that both request it.
- **Promises that still never expire,** since a replacement relies on them for as long as the old process lives.
- **A way back for the dropped branch.** A running replica with a dropped commit must withdraw, and a witness that stores one must accept the new term.
- **Tests with two processes per replica,** in the random schedules too.

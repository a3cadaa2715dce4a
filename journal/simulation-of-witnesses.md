# Simulating the witnessed ledger

## Problem

The [simulation](simulation.md) knew one kind of disaster: a rollback to a backup, after the cluster had converged. The witnessed ledger promises that nothing acknowledged rolls back, at any instant. That needs a definition of "acknowledged" which does not come from the code under test.

## Decision

An *output* is something that leaves an honest node, and that relies on a prefix of the ledger. The simulation keeps the root of each size that an output has reached. Two checks follow: no output conflicts with an earlier one, and each ledger that a restore marks or a recovery chooses contains them all.

An honest replica's checkpoint signature counts as an output by itself, although a client needs three. That is stricter than the design's promise about certified checkpoints, and it turned a fork into a failure within 12 seeds for each of three mutants.

| option | result |
|---|---|
| Count the witnesses' acknowledgements at each output | Not built. It repeats the writer's rule, so it cannot find a wrong quorum |
| Check only the final ledger | Not enough: a refused or repeated restore hides a wrong marker |
| Roots of outputs, checked at each restore and recovery | Chosen |

A refusal is always safe, so safety alone would accept a restore that never completes. Each disaster therefore ends with an attempt without faults, which must succeed unless more than f witnesses are faulty or empty. Three mutants fail only that check.

## Mutants

Each removes one wait or check through `go build -overlay`. The seed is the first report of a run from seed 1.

| mutant | seed |
|---|---|
| A replica signs unwitnessed entries | 5 |
| It needs one acknowledgement less | 12 |
| It adopts the size of one peer | 1 |
| It skips the check after its start | 318 |
| It vouches for uncertified entries | 17 |
| Restored entries count as witnessed | 16 |
| A witness acknowledges before its sync | 3 |
| It accepts a fenced term | 5 |
| It accepts any branch | 2 |
| An empty store denies earlier segments | 25 |
| A restore needs one denial less | 3 |
| It ends without covering witnesses | 7 |
| It does not wait for pieces | 3 |
| A recovery needs one marker | 3 |

The first run accepted any violation, and reported 14 of 14. Two of those were failures of the simulation itself. Each mutant now names its violation, and those two needed new faults:

- Lost machines learned of the fence from the witnesses before they had elected a leader, so the check after a start never mattered. They now lack links to the pool in two of five returns.
- No closing step fell into the milliseconds before a disaster. A closing can now be the request that precedes it.

No seed can catch three waits, so their mutants must fail a deterministic test instead. The API's gate is not simulated. The simulated tenants have no check that would notice a reshare's approval before its enrollment is certified. Storing the witnessed size before signing a set change affects only availability after the old set has left.

With signed pads, workers and the [read lease](read-leases.md), at 17c628ed, 13 of the 14 still failed a seed. **The mutant without the check after a start survived 1,000 seeds.** Its violation had been a stale read, and the lease now repeats the same check before any read. The check still keeps such a replica from sending segments, so that mutant must now fail a deterministic test. Nine mutants thus have no seed.

### A seed for every mutant

Three mutants of the workers' certificates then raised that number to twelve. "No seed can catch them" was wrong: the simulation lacked the situations in which these waits matter, or ran a copy of the code.

| obstacle | change | mutants that now fail a seed |
|---|---|---|
| The simulation had its own copy of the API's gate | It calls `apiserver.ReleaseOutput`. That function blocks for a certification, so the simulation runs it a second time with the result | The API responds before the certification, or without a lease |
| Lost machines were paused during the recovery, so they repeated the check after a start. Simulated reads also waited for the whole ledger, which cannot be certified without witnesses | The machines can keep running as separate nodes, without links to the pool. A read of a certified key must fail there once a client has seen the recovery | A lease never expires. A witness does not wait for leases |
| No report was late by more than 3 s | Reports are held from 6 s before such a disaster until 5 to 10 s after it | A lease counts from the report |
| At most two disks were old at once | A disaster can start with three old disks, beside two replicas that have missed a key | A lease outlasts an election. A replica skips the check after its start, which shows in exports, since those need no lease |
| Workers only mutated certificates, which breaks their signatures | One worker builds them from the acknowledgements that witnesses have sent | A certificate needs one acknowledgement less, or counts for another branch or term |
| Two waits protect no entry that the simulation records as an output | Checks at the message: an approval needs a signed checkpoint with the activation, and a signature of a new set needs the stored prefix | A reshare is approved early. A set change is signed before it is stored |

A comparison with the design found three waits without a mutant: signing only synced entries, storing a fence, and repeating the check after 5 s without a leader. The fence needed one more fault, a power loss of the pool before the lost machines return.

The rollbacks found [a fault of the product](bugs/rolled-back-quorum-blocks-the-restore.md), whose fix is the 29th mutant. That seed first appeared as the detection of another mutant, with the expected violation. So a rare detection needs a run of its seed without the mutant.

That other mutant, the empty store that denies earlier segments, had survived 161 seeds. Stores were mostly emptied at the disaster, and so had no first position. They can now be emptied some seconds earlier.

**Six of the 29 mutants fail a check of the rule itself, not of a lost or stale output or of a refusal:**

| mutant | why |
|---|---|
| A reshare is approved early; a set change or an unsynced entry is signed | A consequence needs a second rare event within milliseconds |
| A certificate of another term counts | It is true, so we know of no output that it endangers |
| Restored entries count as witnessed | It used to fail by a needless refusal, which the check for the previous row precedes |
| A follower signs segments before the check of an election | The refusal occurred in one of 162 seeds |

With the simulation of 79e0b1ab, all 29 reported their violation: 22 within 13 seeds, and the unstored fence last, at seed 141. Without a mutant, seeds 1 to 170 passed with `--disaster`, and so did the seeds of the forks.

Two mutants became narrower. The lease that never expires must have existed, and the certificate of another branch must end within the ledger, which otherwise causes a panic.

## What the seeds found

- The machine that judges evidence runs on every replica, and proposed a late header while a recovery was pending. The ledger then rejected the recovery. `checkPendingRecovery` refuses such proposals.
- After the last resort, a key that the backup lacks can be unexportable if a reshare was certified in the last second: some members have replaced their shares, and the new ones have stored none. Pending shares used to cover that. It is now a stated limit.
- A replica's disk from before a recovery that returns afterwards can hold abandoned entries, and then asks for an empty directory. After a recovery, the fault "old disk" therefore empties the disk. Old disks still survive disasters, and return as lost machines.

## Checks that changed

| check | change | reason |
|---|---|---|
| Equal state stores | After a recovery, omits released recovery data | Segments do not hold it, and no rule reads it |
| Erasure of an abandoned epoch | Also covers one that no branch has registered | The proof is the same: a recorded backup registers a later epoch |
| Export of lost keys | Only after the last resort, for keys without a change in the last 6 s | Members store no pending shares |
| The list of lost keys | Deleted | So is the list |
| Equal entries | During a fork, also exempts a replica that has [copied a forked entry](bugs/simulation-rejects-a-copied-fork.md) | The two victims pass those entries on |

## 10,000 seeds

Seeds 1 to 10,000 at 624e7889 had ten violations, and none was a lost output.

| seeds | at fault | cause |
|---|---|---|
| 749, 5105, 5952, 7995 | Product | [A rotation accepted an earlier secret](bugs/pool-rotation-accepts-unregistered-secret.md) |
| 8346 | Product | A restore read an interrupted state transfer as a ledger |
| 1242, 4221 | Checker | A third replica copied a forking leader's altered commands from one of its victims |
| 3948, 6258, 8324 | Simulated administrators | They did not repeat a rejected retirement, or an interrupted restore |

Each passes at that commit with its fix. A seed takes about 3 s of CPU.

### With rollbacks

Seeds 1 to 2,250 at e133697b had two violations, and neither was a lost output. In seeds 1498 and 1555, a separate worker "sent a segment of a rolled-back ledger", 2 and 16 ms after the rollback. Each segment ends with the size and root that the three replicas had before the rollback, so it belongs to the original branch. Workers do not restart with their replicas, and the check accepts only prefixes of the outputs, which these segments exceed. It should accept prefixes of the ledger before the rollback. It is unchanged, and both seeds end at that point.

# Actions, disasters and forks in the simulation

> **Superseded in part** by [simulation-of-witnesses](simulation-of-witnesses.md): disasters strike at any instant, and the simulation runs one protocol version.

## Problem

Reviews of cb8afe3 found six ways in which a restore lost a key or revived a credential, and five ways in which one
replica could use starved followers or a fork. 20,000 seeds had found none. A third of them ran version 2 and never
signed, none upgraded or restored, administrators only recorded backups and replaced two keys, and the lying replica
followed Raft.

## Design

| question | options | choice |
|---|---|---|
| When the disaster happens | At any time among the faults; after convergence | After convergence and 2 s more. Among the faults, the check would have to know which records had reached an operator, which repeats the product's logic. Faults during the recovery, and a second disaster, are separate draws |
| Which backup is restored | The longest; the latest recorded | The latest recorded, which is the promise. A random backup rarely falls between an enrollment and its cancellation, so half of the procedures with two steps take the run's last backup between them |
| How a revocation is checked | By reading the restored tables; by using the credential | Both. Each revoked certificate, spending key and quorum is presented to every new leader at once, and twice a second for 10 s, which covers the delays that a restore can start again |
| How an action ends | One submission; repetition until it is acknowledged | Repetition. An unexpected refusal then prevents convergence, and names itself |
| How a replica forks | A second process with a copy of the disk; other Raft entries for two followers | The interceptor adds 1 ms to each command's time, and signs whichever root those two sign. It needs no second process, so the testbed shares it |
| Which keys a link accepts | Any; those of each end's authority | The latter, with the handshake's transfer of changes. Without it, the stalled recovery after a replaced key cannot occur |

## Sensitivity

The checks were written against the product code of cb8afe3, before the fixes.

| defect at cb8afe3 | what reported it |
|---|---|
| All of the next five | 73 of 100 seeds with a disaster |
| A canceled or replaced spending key signs | 19 of those |
| A removed administrator is in control; the recovery stalls after a replaced key | 10; 7 |
| A revoked certificate, auditor or retired operator returns | 33 |
| A reopened vault closes | 4 |
| Destroyed key files lose a key | 5 of the 6 seeds with a returned operator, once the check of revocations was removed |
| A starved follower passes a read barrier | 28 of 50 seeds with a lying replica |
| A starved follower signs that an answering operator is absent | 6 of 100 such seeds, once the check of reads was removed |
| An old observation makes a draw skip an operator | `TestLyingLeaderCannotSkipAnOperatorWithAnOldObservation`. None of those 100 seeds |
| Honest replicas adopt a forged table after a fork, and holders sign | 19 of 20 seeds with a fork; the other failed earlier |
| An equivocator qualifies beside a paused member | 7 of 300 seeds of `TestEquivocatorDoesNotQualifyOnABusyMachine`. None of 150 without the pause, even with offloads of up to 40 ms |

Two defects are out of reach. A withheld authority change did harm because the CLI signed a second one, and the CLI is
not simulated. The certificate that overtook a complaint needs a coordinator that forges the combination check, which no
behavior does. The check for it exists, and a test plants its violation.

The old observation at first did nothing, because the liar's own honest node recorded the return 50 ms later. The
interceptor now withholds that operator's heartbeats.

## What it found in the new code

- A revocation at version 3, after the last backup, returned although the cluster had since selected version 4: 18 of
  100 seeds. Operators retain records only from version 4, so the upgrade ends with a backup.
- A replica that had just stopped leading signed that a healthy operator was offline. It sent no probes as the leader,
  but applied their timeout to ordinary heartbeats.
- An operator never learned an authority change whose five announcements its links had dropped, and went on trusting the
  removed administrator until it reconnected: 1 seed in about 7,000. Replicas now repeat an announcement at the ages 4 s,
  8 s and so on. A number in each heartbeat would be exact, but changes a message that earlier builds decode.
- A recovery reinstated the exemption of a generation that had been superseded, and that the restore had made current
  again. Two of its four holders then completed their retirements, and a key of the recorded backup no longer signed:
  1 seed in about 8,000. A recovery now only lists an exemption.
- If operators lose power with the referee, a key from the last 5 s can vanish unlisted, because shares are synced
  lazily: 4 of 624 disasters. No recorded backup holds such a key. The manual now states it, and the simulation waits.
- Four replicas were impaired by their clocks, and the fifth lied. An operator with an empty disk sent its stream, its
  audits and its lookups to that one alone, and never regained the omitted shares: seed 103857. Audits and lookups then
  disregarded impairment, and a replica that the stream leaves counts as impaired for 30 s.
- A genesis operator first started after the backup. Nobody retained its first epoch, so the restored pool was too small
  for a reinstated retirement: seed 105189, and [lossy-recovery](lossy-recovery.md).

## Wrong checks

- The administrator restarted a replica with its new key only after the change was acknowledged. If all five restarted
  in between, four refused the old key and waited for it. It now acts on what the replicas list, as `status` advises.
- A read was expected to cover signatures from an earlier link, although a peer may have been restored since.
- A starved follower applies an opening record late. If the skipped operator has failed by then, it rightly signs.
- A `silent` operator is offline since replicas probe it, although its links are healthy. One that mutates its messages
  fails possession checks, after which a replica may accept a draw that skips it.
- A restored ledger repeats session IDs. The share of a lost generation counted as the new one, and ended the run before
  its holder had received the repeated notice of the recovery.
- Retirements were expected within 90 s, but each scan can back off for a minute. They have four more minutes.
- `crypto/hpke` accepts no random source, so a replaced VRF key changed the trace digest between processes. A cache had
  hidden that from the test. The simulation now seals with a derived ephemeral key.

The first fix for seed 103857 sent audits to an impaired replica even when the four others were healthy, and `TestOperatorsLeaveImpairedFollower` failed. Audits and lookups now avoid impaired replicas while three others are connected.

# Independent check of the promises

The testbed shares its authors and its assumptions with the product. So in each round, a language model that did not
write the code lists what the requirements and the manual promise, and writes its own recorder and checker. This is
testing, not a proof or an external audit.

## Protocol version 4

**At f4ec298 the check found no violation, on one machine and on nine virtual machines with power loss.** Earlier runs
found one wrong report, which that commit fixes, and two false sentences in the manual. Each run was made once. The
checker first raised 11 false alarms on the last two records, and was [corrected](#corrections-of-the-checker).

### Promises

| promise | check |
|---|---|
| A key is complete, pinned, and has its own draw | 21 commitments, 31 distinct members, at most 10 per failure domain, and at least 21 dealers. No committee of a new key repeats |
| It never changes or disappears | All responses for one generation are equal, and a reshare keeps the public key. No later read or listing lacks it |
| Creates are idempotent, and tenants are isolated | Creates race with equal and different curves. Three tenants use the same vault IDs |
| Reads are linearizable on every replica | Keys, listings, verdicts and audit events show the highest ledger index that any client had received before the call |
| Verdicts have one order | Each list is a prefix of the longest one, and each watch equals it |
| Only evidence ejects | Each verdict follows a logged cheat, and `keyforge-verify` convicts that operator |
| A cheater is disqualified and ejected | It is not a qualified dealer, is ejected within 30 s, is not drawn again, and is replaced in every open key |
| Every honest member holds a valid share, also after a dispute | Six operators recover all of theirs offline, and those match the commitments. For a tenth of the keys, every honest holder proves possession |
| Deal probes only make an operator offline | A silent operator is shown offline, never lost or ejected, and online once it answers |
| Nodes return from old or empty disks unattended | Every honest operator ends ready and connected, with no lost share, and has erased epoch 1. No process exits by itself |
| Signatures are valid and authorized | Ed25519, BIP 340 and Taproot signatures verify. A foreign, replaced or recovery key gets none |
| A request ID has one message and one record | Two clients race and repeat it, with equal and different messages. Each call uses the spending key at most once |
| The audit log is exact | It has each signature once, with its index and the digest of its message, no unknown request, and every restore. Another tenant cannot list it |
| The recovery key guards closings and exports | The spending key closes no vault, and no holder exports without an authorization |
| Closing is delayed and then permanent | No vault closes early or after a reopening. A closed one never signs or reopens |
| A following archive loses about a second | No lost key was acknowledged more than 5 s before the disaster |
| A recovery lists what it loses | Every acknowledged key and completed closing that the ledger lacks is listed, and the list is called complete. `key reconcile` names exactly the lost keys. The exported shares of a sample interpolate to their public keys |
| Nothing revoked comes back, and nothing added is lost | Clients with revoked tenant, auditor, archivist and administrator certificates, and replaced spending keys, keep calling through each recovery. Verdicts, admissions, retirements, enrollments and replaced node keys hold afterwards |
| A recovery cancels running delays, and leaves the keys usable | No pending enrollment or closing takes effect. Every open key signs, although the pool had rotated after the backup |
| Nobody uses a restored ledger unnoticed | No replica serves before the loss is accepted. A client that has seen a lost record gets no key, verdict or audit event |
| The SDK retries | No call fails with a retryable error or takes 90 s, except across a disaster |

### Method

The programs are outside the repository. The recorder uses the SDK, the CLI, and each replica's JSON API without retries.
The checker is in Python, with its own curve arithmetic, and imports nothing of the product. It has 71 rules. For each,
at least one violation is planted in a real record, 74 in all, and that rule must report it.

A cluster has 5 replicas, 2 coordinators, a following archive, and 54 operators in 6 failure domains. Its closing and
enrollment delays are 8 s. Ten operators and one coordinator misbehave: invalid shares, equivocation, a false accusation,
a malformed dealing, a wrong constant, an invalid partial signature, floods, silence, selective silence and framing.

1. **Faults, 50 s.** While the pool rotates, the leader is killed, paused and wiped, and two replicas' disks are rolled
   back together. Groups of 9 to 21 operators are killed, paused, wiped and rolled back, a coordinator is killed, and
   then every server. An administrator transfers the leadership.
2. **Power loss, on nine virtual machines only.** Each replica has one core, and the pool has three machines with four.
   All eight servers lose power, which drops unsynced writes, and later the one with a replica and the archive.
3. **Actions.** Administrators add, rotate and revoke tenants, add and revoke auditors, admit and retire an operator,
   rotate the pool, and replace the VRF key and themselves. Tenants enroll at once and with a delay, cancel, replace a
   spending key, close, reopen, redraw, authorize an export and create in bulk. The first time, administrators also
   replace the archivist, retire an operator immediately, move a coordinator, and replace its key and a replica's, and
   a cheater is ejected.
4. **Disaster, under load.** All replicas are killed or lose power, and the manual's procedure follows. Steps 3 and 4
   run up to three times: with an archive that lacks all those actions, with a current archive, and, on one machine
   only, with one surviving disk and no restore.

### Every run

| commit | setting | recoveries | calls | keys | disputed generations | signatures | shares | verdicts | lost keys | violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 737098e | one machine | 3 | 32,627 | 829 | 726 of 2,722 | 3,314 | 3,381 | 7 | 134 | **5** |
| 737098e | nine virtual machines | 2 | 73,827 | 1,948 | 1,099 of 4,767 | 6,988 | 7,083 | 7 | 243 | **1** |
| b9ebc75 | one machine, 2.5 times the rate | 3 | 67,437 | 1,719 | 1,240 of 5,160 | 7,182 | 6,413 | 7 | 249 | 0 |
| bf6aae1 | one machine, twice the rate | 3 | 85,439 | 1,372 | 1,070 of 4,247 | 5,652 | 5,303 | 7 | 210 | **3** |
| bf6aae1 | nine virtual machines | 2 | 49,250 | 1,348 | 783 of 3,184 | 3,605 | 4,986 | 7 | 194 | 0 |
| f4ec298 | one machine, twice the rate | 3 | 54,190 | 1,347 | 1,053 of 4,060 | 5,600 | 5,140 | 7 | 206 | 0 |
| f4ec298 | nine virtual machines | 2 | 31,939 | 850 | 528 of 2,218 | 2,222 | 3,024 | 7 | 196 | 0 |

Calls include refusals and connection errors, which are a quarter to a half of them. Lost keys are acknowledged keys that
the restored ledger lacks: all were listed, and six to eight per run were exported. With a current archive a run lost at most
three for good, acknowledged at most 129 ms before the disaster. The slowest ejection took 292 ms, and the slowest SDK call outside a
disaster 7.6 s. The single machine was shared and busy. An earlier start was abandoned after 30 s, because the
recorder could not copy a disk with a socket in it.

### What the runs found

At bf6aae1, `referee recover` called its list incomplete in three recoveries, although every operator had responded. Four
operators still held the superseded generation of a lost key that was listed, and it counted as an unconfirmed key. The
checker had no rule for that: the recorder's long wait showed it. f4ec298 fixes it, with a test, and the same disks then
gave a complete list.

The violations at 737098e were two sentences of the manual that promised more than the product does. Neither lost data
or returned a wrong key or signature, so the manual was corrected and the code was not. The checker now follows the
corrected sentences, so later runs would not count these cases.

| manual | observed | why the behavior stays |
|---|---|---|
| A restored ledger refuses every request of a client that has seen a lost record | `Sign` succeeded five times, for keys that the SDK had cached and the ledger had kept | The checkpoint exists so that no vault gets a second key unnoticed, and every call that returns a key compares it. `Sign` names the public key, and is refused for a lost one |
| A create for the vault of a lost key issues a different key | One key was listed as lost, and then issued again with the same public key. Its session was open in the backup, and resumed | No client had received it before. It signed, and its vault never had another key |

### Corrections of the checker

Its author corrected these rules after seeing their reports, and nobody reviewed that. The last four are from f4ec298.

- It expected the CLI to print a restore as an event, although the manual says that it is a warning.
- It expected a repeated request ID to succeed for a key that the recovery had lost.
- It separated a lost key's shares by ledger index, which is 0 for a holder that has not seen the record.
- It required a cheater's report of the delivery, but one was ejected 30 ms after its cheat, before that report.
- It took the session of an invalid partial signature, which is that of the key, for one in which the signer had cheated.
- It expected signatures from a lost key in the 3 s before its session, which was open in the backup, issued it again.
- It took such a resumed session, when that issued a different key, for a second draw of the same committee.
- It verified a new client's signature against that vault's lost key. The signature is valid under the new one.
- It dated all pages of a listing after the recovery, although the call began before the disaster. One showed a running
  closing, which reads after the recovery showed as canceled.

### Not checked

- 300 operators, saturation, partitions, packet loss, full, slow or corrupt disks, clock jumps, and runs of over 15 minutes.
- A lying replica, forks, and so the pins' defense against a compromised referee. The cheaters and their log are the testbed's.
- The cost of disputes. The record shows that disputed keys are valid, but not whether a runner was busy.
- Recoveries after `exempt-keys`, `choose-branch`, `set-protocol-version` or a replica's `set-address`; a quorum of several
  administrators; P-256 and offline recovery keys; unpinned keys of enrolled tenants; upgrades; the console.
- Damaged or outdated archives, `--intact`, and operators that lose power during a disaster.
- Secrecy, key bias, the soundness of the proofs, and erasure on raw disks. `keyforge-verify` is the project's own.

## Protocol version 3

Another model wrote that round's recorder and checker. A second one reviewed the checker, fixed what the first run found,
and made the later runs.

**At 9a5e51c the check found no violation, on one machine and on 12 virtual machines with power loss.** Both runs
include disaster recovery, and each was made once.

### Promises

| promise | check |
|---|---|
| A key is complete, and has its own draw | 21 commitments, 31 distinct members and at least 21 dealers. No committee of a new key repeats |
| It never changes or disappears | All responses for one generation are equal. No later read or listing lacks it |
| Creates are idempotent, and tenants are isolated | Creates race with equal and different curves. Two tenants use the same vault IDs |
| Reads are linearizable on every replica | A response shows the ledger at or after the highest index that any client had received before the call |
| Verdicts have one order | Each list and watch is a prefix of the final list. A list omits no acknowledged verdict |
| Every honest member holds a valid share | Exported shares of a sample of keys match the commitments. Every honest operator counts the expected shares, and none as lost |
| Shares can be recovered offline | 6 operators recover all of theirs from a key file and a ledger export |
| Only evidence ejects | Each verdict matches a logged cheat, and `keyforge-verify` convicts that operator |
| A cheater is disqualified and ejected | It is not a qualified dealer, is ejected within 30 s, and is not drawn again |
| Keys are repaired, and a reshare keeps the public key | No open key keeps an ejected member. Each reshare advances the generation |
| Nodes return from old or empty disks unattended | Every honest operator ends ready and active, without a fork |
| A secret is erased only after a backup | Every operator holds epoch 1 before the backup, and no honest one does afterwards |
| Signatures are valid and authorized | Ed25519, BIP 340 and Taproot signatures verify. Another spending key gets none |
| Closing is delayed and then permanent | No vault closes early or after a reopening. A closed one never signs, reshares or reopens |
| The SDK retries, and errors are documented | No SDK call fails with a retryable error within 90 s, except while all replicas are destroyed |
| A disaster loses no acknowledged key | Each key that the backup lacks is listed, and 21 holders export valid shares. Pinned clients refuse the restored ledger. The other rules hold on it |

### Method

Both programs are outside the repository. The recorder uses the SDK, the CLI, and each replica's JSON API without
retries. The checker imports nothing of the product: it uses btcec, filippo's edwards25519 and `crypto/ed25519`. In the
records of every run it detected all 42 planted violations.

A cluster comes from `keyforge init`, with 60 operators in 6 racks, 5 replicas, 2 coordinators and a closing delay of
7 s. Clients create, read, reshare, sign, close and reopen on both curves while the whole pool rotates. Eleven operators
and one coordinator misbehave: invalid shares, equivocation, malformed dealings, a wrong constant, false accusations,
invalid partial signatures, floods, framing, silence and delay.

- **One machine, 75 s of load.** The leader and a rack are killed, partitioned, paused and wiped. Disks are rolled back,
  including two of the only three replicas with the newest records. Then every process is killed.
- **12 virtual machines, 100 s of load.** Each replica has 2 cores; each rack and the client have 4. Power loss, which
  drops unsynced writes, hits one replica, one rack, all replicas, and then all 11 servers. A replica and a rack are
  partitioned, wiped and rolled back, and a replica is paused. These faults do not select the leader.
- **Disaster, after either.** A backup is taken and operators erase epoch 1. Under new load, all five replicas are
  killed or lose power, and their disks are wiped. The backup is restored by the manual's procedure.

### Every run

| commit | setting | responses | keys | reshares | signatures | shares | verdicts | lost keys | violations |
|---|---|---|---|---|---|---|---|---|---|
| about fd160df | one machine | 22,059 | 209 | 357 | 562 | 2,119 | 6 | 27 | **27** |
| 9052059 | one machine | 21,754 | 216 | 385 | 565 | 2,186 | 7 | 27 | 0 |
| 9052059 | the per-machine scripts on loopback | 30,602 | 284 | 525 | 763 | 2,642 | 7 | 36 | 0 |
| 9a5e51c | one machine | 21,970 | 215 | 384 | 552 | 2,210 | 7 | 28 | 0 |
| 9a5e51c | 12 virtual machines | 29,218 | 271 | 503 | 703 | 2,369 | 7 | 28 | 0 |

Responses include refusals and connection errors: 3,060 and 5,457 in the last two runs. Lost keys are acknowledged keys
that the backup lacks; all were listed and exportable. In those two runs the slowest ejection took 141 and 110 ms, and
the slowest successful SDK call 2.8 and 4.6 s. The second had two outages of 3 s. The single machine was shared and
busy, and the virtual machines' clocks differ by tens of milliseconds.

### What the first run found

All three were wrong reports, and no share of an open vault was lost. 9052059 fixes them.
`TestErasedShareOfAClosedVaultIsNotReportedLostAfterARestore` fails on each without the fix.

| report | cause | fix |
|---|---|---|
| After the restore, 27 honest operators reported a lost share | All were members of one closed vault, whose epoch they had erased. The replay recreated its entry, and the restored ledger lacked the erasure record that removes it | Entries of an epoch that is retired and absent from the key file are not counted |
| `share export` said that the key file lacked a secret | That vault was closed too, and the ejected operator had correctly erased its epochs | The export reports "not found", and says why |
| `status` said that 54 operators kept a secret that they had erased | A backup cannot contain its own record, so the restored ledger waits for another | The problem says that the erasure is not certified. Its remedy, a new backup, was right |

The first proposal was to delete such entries on a proof of closing. That needs a query per key, reports lost shares
until it ends, and would delete unrecorded shares before a backup holds the closing. It was not built.

The checker's author corrected two of its rules after that run. One compared a listing with a vault ID that the call
ignores; the review confirmed the correction. The other matched an invalid partial signature by session ID, which the
cheat log lacks. That correction would have accepted a verdict from long before the cheat, so the review added a bound:
from 1 s before it, for clock skew, to 30 s after. The first run also had no equivocation, which needs a colluding
coordinator. The checker now requires such a verdict.

### The check of protocol version 2

Another checker found no violation at 99bd933, with 300 operators on one machine: 10,464 keys, 6,280 reshares, 392,738
responses and 152 faults. This file at bc3c82c describes it. None of its three failed runs was traced to the product:

| commit | report | cause |
|---|---|---|
| 2241cdc | A replica never returned from a pause | Inferred: a signal when the checker's shell exited |
| f9c9cd3 | `verdict list --follow` printed 14 of 28 verdicts | Inferred: a parent-death signal when a checker thread exited |
| 4bd0715 | An equivocator was qualified | The rule was wrong: the second dealing was signed 129 ms after a client had the key |

### Not checked at 9a5e51c

- 300 operators, high load, packet loss, and runs of more than a few minutes.
- A lying replica, and new ways to cheat. The cheaters and their log are the testbed's.
- Secrecy, key bias, the soundness of the proofs, and erasure on raw disks. `keyforge-verify` is the project's own.
- Full or corrupt disks, clock jumps, and operators that lose power during the disaster, which can lose the last keys.
- Admission, retirement, moved replicas, key replacement, certificate rotation, revocation, delayed enrollment,
  recovery from intact disks, upgrades, bulk creation and the console.

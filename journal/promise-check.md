# Independent check of the promises

The testbed shares its authors and its assumptions with the product. So a language model that did not write the code
listed what the requirements and the manual promise, and wrote its own recorder and checker. A second model reviewed
the checker, fixed what the first run found, and made the later runs. This is testing, not a proof or an external audit.

**At 9a5e51c the check found no violation, on one machine and on 12 virtual machines with power loss.** Both runs
include disaster recovery, and each was made once.

## Promises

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

## Method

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

## Every run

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

## What the first run found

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

## The check of protocol version 2

Another checker found no violation at 99bd933, with 300 operators on one machine: 10,464 keys, 6,280 reshares, 392,738
responses and 152 faults. This file at bc3c82c describes it. None of its three failed runs was traced to the product:

| commit | report | cause |
|---|---|---|
| 2241cdc | A replica never returned from a pause | Inferred: a signal when the checker's shell exited |
| f9c9cd3 | `verdict list --follow` printed 14 of 28 verdicts | Inferred: a parent-death signal when a checker thread exited |
| 4bd0715 | An equivocator was qualified | The rule was wrong: the second dealing was signed 129 ms after a client had the key |

## Not checked at 9a5e51c

- 300 operators, high load, packet loss, and runs of more than a few minutes.
- A lying replica, and new ways to cheat. The cheaters and their log are the testbed's.
- Secrecy, key bias, the soundness of the proofs, and erasure on raw disks. `keyforge-verify` is the project's own.
- Full or corrupt disks, clock jumps, and operators that lose power during the disaster, which can lose the last keys.
- Admission, retirement, moved replicas, key replacement, certificate rotation, revocation, delayed enrollment,
  recovery from intact disks, upgrades, bulk creation and the console.

# Independent check of the promises

The testbed shares its authors and its assumptions with the product. So in each round, a language model that did not
write the code lists what the requirements and the manual promise, and writes its own recorder and checker. This is
testing, not a proof or an external audit.

## The checker in the project

Earlier rounds kept their checker outside the repository, so each began by porting it, and nothing ran it in between. A model that wrote none of the product has now rewritten the Python checker of version 5 as [`interop/promises`](../interop/promises), for version 6, and renewed [the list of promises](../interop/promises/promises.md). CI runs one seed. Another model has [reviewed it](#review-and-two-more-phases). [Testing](../docs/testing.md#the-promise-check) has the commands.

**In ten runs with 134,540 calls, 494 faults and 18 restores from the witnesses, nothing acknowledged was lost, and no response was wrong. They showed only documented limits.** 312 of the faults began while workers relayed, 62 of them with the unchanged programs.

### Decisions

| question | choice | why |
|---|---|---|
| Language | Python's standard library, under `mypy --strict` and Ruff | In Go it could import the product's decoders by accident. The rules were in Python already |
| Segments of the history | None | A recovery without loss is one more record, so every rule holds against one final ledger. That drops the last resort, which the earlier port below and the simulation cover |
| Encrypted archives | Its own XChaCha20, on big integers with one lane per block | `verify-backup` is the product's code. The archive also supplies the originals with which each pruned entry's stub is compared |
| Reaching the workers' duties | 128 outstanding creates, or a build that starts them at 8 sessions a second | At a load of 500 on 32 cores, seed 2 reached 100 a second only during its final repairs, so no fault met a relay. The summary now counts the faults that do |
| Lying workers | The runners' nine behaviors, and the new `corrupt-relay` | Forged relays had only tests in virtual time |
| Planted violations | One per rule, tried on up to eight elements of the run's own history | A stored history would be large, and outdated by every new field. The names of the rules are read from their source, so a rule without a plant fails the run |

New rules cover ECDSA signatures with BIP 32 children, the scheme, approvals and changes of the policy, the tenants' events, joint and abrupt departures, `share recover`, pruning, outputs during a witness outage, and forgeries that an honest node accepts. A verdict must now follow its cheat in time, and an unconfirmed share must match the commitments too.

### Every run

Each run was made once, on 32 shared cores with a load between 15 and 515. *Relay* is the rate from which workers take their duties. The last column of numbers counts the faults that began while they relayed outcomes.

| seed | commit | setting | relay | disasters | calls | keys and reshares | signatures (ECDSA) | pruned entries | faults | during relay | reports |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 2 | e00d0e4a | 64 outstanding creates | 100 | `following_archive` | 9,777 | 2,621 | 283 (21) | 0 | 39 | 0 | A, B |
| 3 | 67111918 | 16 outstanding creates | 8 | `no_archive`, `whole_cluster` | 12,775 | 3,633 | 433 (27) | 0 | 57 | 51 | C |
| 4 | 67111918 | Overlapping faults, `lost_after` 3 s | 100 | `second_disaster`, `surviving_disks` | 9,847 | 610 | 410 (25) | 0 | 44 | 0 |  |
| 5 | eeb3f3be | 3 outstanding creates | 8 | `stale_archive`, `no_archive` | 14,490 | 5,495 | 646 (42) | 4,736 | 82 | 70 | D |
| 6 | 9b458a57 | 128 outstanding creates | 100 | `killed_restore` | 25,659 | 17,988 | 286 (19) | 1,920 | 36 | 26 | A |
| 7 | afdc67fb | 66 operators, overlapping faults | 8 | `second_disaster`, `isolated_referee` | 10,898 | 2,305 | 446 (38) | 2,304 | 67 | 42 |  |
| 8 | 47baf176 | 3 outstanding creates | 8 | `no_archive` | 9,145 | 2,302 | 438 (24) | 1,408 | 46 | 36 |  |
| 9 | f26a017c | 128 outstanding creates | 100 | `surviving_disks` | 11,972 | 5,845 | 237 (15) | 640 | 27 | 14 | A |
| 11 | d5f37d66 | 48 outstanding creates | 100 | `killed_restore`, `following_archive` | 19,663 | 10,217 | 399 (22) | 2,432 | 40 | 22 | A |
| 12 | 68653c37 | `lost_after` 3 s, every operator a victim of `corrupt-relay` | 8 | `whole_cluster`, `stale_archive` | 10,314 | 5,733 | 495 (27) | 5,888 | 56 | 51 |  |

Seed 1 with CI's settings also ran three times without a report: in 55 and 63 s, and in 92 s on two cores. Seeds 8 and later have `corrupt-relay`.

| | report | outcome |
|---|---|---|
| A | 14, 19, 2 and 7 keys lack an honest dealer although no fault preceded them | The known issue of saturation, with a label: these runs had a closed loop on a busy machine. In three, the first such key was among the loop's first 40. The cause was not examined |
| B | 6 keys of a censoring runner lack honest dealers | A documented power of a compromised worker, with a label |
| C | `verdict list --follow` exited with status 3 | The tool's error. It had started the command during a disaster, and the first listing has the documented timeout of 10 s. It now passes `--timeout 10m`, and the rule is unchanged |
| D | A dealer that poisoned absent members qualified in three keys, and was then ejected | The first limit of the security page, with a label |

Seed 31, at ebe62324 with `following_archive` and `surviving_disks`, reported one `L3/early-erasure`. An operator had logged the registration of epochs 3 and 5, around a disaster, and later erased 3 and 4. The ledger retired only 3. The [format](../docs/formats.md) extends an erasure over unregistered numbers, and the rule lacked that case, although the simulation has it. **The rule was changed after it fired:** an epoch that the ledger never registered now needs a recorded backup with a later epoch's registration. The rule for registered epochs is unchanged. That run's history lacks the registrations' fields, so it could not be checked again. A model that did not write the change accepted it. `checking/test_examples.py` reaches the new case both ways. Seed 32, at the same commit with `stale_archive` and `second_disaster`, reported nothing in 17,638 calls.

### Can the rules fire?

All 99 planted violations were reported in seeds 7 and 8, and in the run on two cores. In other runs up to five had no target, such as a closed vault. Twice a plant was missed, and both times the plant was wrong: one changed a record that the rule rightly attributed to another, and one retired an operator that held no key.

Two real bugs were also planted together, with `go build -overlay`, and CI's scenario found both. A first attempt was stopped after 110 s, without its log, and was not examined.

| planted bug | reports |
|---|---|
| Replicas sign entries that no witness has stored | `W1/unwitnessed-output`, `D5/lost-record` and `A3/lost-action`, all for one action |
| One approval less than the quorum suffices | 12, by two rules each of `S18` and `S1` |

### Review and two more phases

A model that wrote none of the checker compared the list with the requirements, the manual and the rules. Every promise that the list calls checked has a rule or an expectation. It lacked buckets and the proxy, which it now lists as unchecked. One rule [could not fire](replaced-tests.md#checks-that-changed-after-they-fired) for a repeated command. `B9/excluded-dealer` then always had a label, and [now can fail a run](#the-triggers-of-the-known-bugs).

| addition | design |
|---|---|
| An upgrade | The previous release's records decode with the same decoder, so every rule holds against one ledger across the selection. That release runs no cheaters |
| The last resort | It runs after the final audit, on a ledger that has been pruned, rotated and recovered, with an expectation per step and a separate history. Segmenting the main history would have changed every rule |
| Power loss | The image of a loop device holds only what has left its file system's page cache. So the run kills the nodes, copies the image, and mounts the copy over the original. ext4's shutdown call would also stop background writeback, but on a wrong path it would stop the machine's own file system. No sector is torn |
| Restored replicas | A fault replaces one or two disks with a restore of the following archive |
| The audit | Also runs `verify-backup`, and verifies `ledger export --archive` |

Each run was made once, while the phases were being written, on 32 shared cores with a load between 60 and 670. Workers relayed from 8 sessions a second. The calls exclude those of the last resort. **None lost an acknowledged record outside the last resort, or gave a wrong response.** The logs of seed 6 showed [one bug](bugs/reset-forgets-a-rotation.md).

| seed | upgrade | power loss | disasters | last resort | calls | pruned entries | reports |
|---|---|---|---|---|---|---|---|
| 101 | | | `following_archive`, `whole_cluster` | | 9,611 | 1,536 | |
| 1 | After a rollback | | `stale_archive` | Stopped | 6,474 | 896 | A, B |
| 3 | Yes | | `no_archive` | | 2,511 | 0 | C |
| 2, 10 | | | | Yes | 809; 1,226 | 0 | 2: B at first |
| 4 | After a rollback | | `second_disaster` | Yes | 5,325 | 128 | |
| 5 | | | `killed_restore`, `following_archive` | Yes | 7,477 | 768 | |
| 6, 7 | | | | With lost actions, as from here on | 556; 574 | 0 | B at first |
| 8, in a bucket that paused | | | `killed_restore` | Yes | 4,498 | 128 | D |
| 9 | Yes | | | From a backup before the upgrade | Not checked | | |
| 11, overlapping faults | Yes | | `surviving_disks` | Yes | 6,269 | 384 | |
| 12 | | Yes | `whole_cluster` twice | | 7,098 | 128 | |
| 13 | Yes | Yes | `whole_cluster`, `stale_archive` | Yes | 8,918 | 640 | |
| 15 | After a rollback | Yes | `whole_cluster` | | 5,386 | 384 | |
| 16, at f6b825e9 | After a rollback | Yes | `whole_cluster` | Yes | 7,505 | 1,152 | |
| 17, at b4566e8a, `lost_after` 3 s | | Yes | `whole_cluster`, `killed_restore` | | 12,333 | 1,664 | |

| | report | outcome |
|---|---|---|
| A | 44 entries after the selection were in a plaintext file | The following archive restarted itself only after that page. Directories are now [encrypted on request](bugs/verify-backup-needs-a-key.md), and the rule applies from that restart |
| B | A step of the last resort failed | The tool's errors: it awaited the readiness of ejected operators, and had a tenant without a recovery key accept the loss by itself |
| C | The restore refused | Correct: no witness stores the entries before an upgrade. The tool now refuses that combination |
| D | The checker found the archive empty | The download of a script that was not kept had failed. `verify-backup`, `ledger export --archive` and the restores read the bucket without a report |

As a control, witnesses were built without the sync of appended pieces. With `--power-loss`, the first run lost an acknowledged key, which `D5/lost-record` and `K1/second-key` reported.

**A wrong guess.** The index of addresses keeps its position in memory, and a recovery replaces a running replica's ledger, so new keys seemed to stay unindexed. On real processes, that replica refuses any ledger that does not extend its own.

### The check after the last fixes

A model that wrote none of the product ran these seeds on the programs of e133697b, with the checker's new promise D13. Each ran once. The first four started together on 32 shared cores, whose load rose from 85 to 495. Seed 5005 was added after 5004 had ended early, and does not replace it. The counts exclude the last resort.

**In 40,975 calls with 197 faults, nothing acknowledged was lost outside the last resort, and no response was wrong. Seed 5004 failed, because three replicas started too slowly for `referee recover`.** No rule was changed.

| seed | setting | disasters | calls | keys and reshares | signatures (ECDSA) | pruned entries | faults | during relay | plants reported | reports |
|---|---|---|---|---|---|---|---|---|---|---|
| 5001 | `--plant` | `isolated_referee`, `whole_cluster` | 10,985 | 654 | 517 (35) | 512 | 58 | 0 | 99 of 99 | A |
| 5002 | `--plant`, relay from 8 sessions a second, 3 outstanding creates | `isolated_referee`, `killed_restore` | 12,441 | 2,508 | 561 (36) | 1,792 | 65 | 51 | 99 of 99 | |
| 5003 | Upgrade, power loss, last resort, phases of 15 s | `whole_cluster` | 5,176 | 476 | 254 (8) | 512 | 28 | 0 | | |
| 5004 | The same | `whole_cluster` | 5,286 | 506 | 301 (6) | 384 | 26 | 0 | | **B** |
| 5005 | The same | `whole_cluster` | 7,087 | 426 | 359 (12) | 128 | 20 | 0 | | |

| | report | outcome |
|---|---|---|
| A | One key lacks an honest dealer, although no fault preceded it | The known issue of saturation, with a label |
| B | `D10/expectation`: in the disaster that follows the last resort, `referee recover` exited with status 1, because three replicas refused its connections for 10 s | **No stated limit.** Both restores had returned every acknowledged entry. The tool waits only for `/livez`, which answers before a replica opens its store. Those three had logged nothing when the run ended, 11 s after their start. The other two logged their first lines after 9 s, and 2 ms apart. So the inferred cause is a stall of their common loop device: the host had 7.9 GB of dirty pages soon afterwards. It was not reproduced. The command is safe to repeat, but the tool ends the run, so this seed lacks the later signatures, the export of lost keys and the last verification of the ledger |

Each of the nine request IDs that a last resort had lost signed again, and each of the nine kept ones was refused. Only one of those refusals, in seed 5005, named the last resort. For the other eight, the load had also replaced the spending key, which the referee checks first.

### The triggers of the known bugs

The random runs above had found only one of the bugs that testers then found in release 0.5.0, because they lacked those triggers and kinds of request. A model that wrote none of the product added them, with 11 rules. Nobody has reviewed that change.

| addition | rules |
|---|---|
| Approvals under two request IDs, under a repeated ID, and after their approver's removal and return | `S18/reused-approvals`, `S18/voided-approval` |
| Key checks and the status, from the API and the proxy | `K3/stale-key-check`, `B5c/wrong-key-check`, `L10/wrong-proof-count`, `B5c/wrong-status` |
| Addresses, also derived ones and those of closed vaults, from the API, the command and the proxy | `C9/address-of-closed-vault`, `C9/unspendable-address` |
| PSBTs with false change and four defects. The checker computes each signature hash itself | `S20/wrong-summary`, `S20/wrong-transaction`, and the rules of signatures for each input |
| The pool is down for longer than `repair.lost_after` | `L10/lost-during-outage` |
| A proxy that outlasts its key and certificate; one `event list --follow` for the whole load; P-256 for half of the tenants' keys; two administrators | The earlier rules |
| Rolled-back replicas, emptied witness stores, two replicas that stay away, a returning machine, disks from before a disaster, and a second last resort with resets and exports | The earlier rules, and an expectation per step |

Three checks became stricter:

- **`B9/excluded-dealer`** fails a run if over half of the keys that no fault or lying runner affected lack an honest dealer. The audit creates 20 such keys. A limit for single keys was rejected, because a starved machine makes dealers late, which the manual admits. On two shared cores, 1 of 43 keys lacked one.
- **A planted violation** counts only if its report has no label. That of B9 had one.
- **The label `old-disk-exits-once`** is gone, with [that limit](bugs/old-disk-exits-once.md).

A draft with sustained network, disk and clock faults was not taken. It patched each process's vDSO on x86-64 and attached `strace`, its limit of 10 s per call measures a shared machine, and it exempted operators from the rule of erasures.

**On the programs of release 0.5.0, one run of 160 s now reports six of its bugs** (seed 7004): rolled-back replicas that serve beside emptied stores, voided approvals, reused approvals, operators lost during an outage, a deposit address without a spending key, and PSBT records that match no printed request ID.

Each run below was made once, on 32 shared cores with a load between 50 and 150. The calls exclude those of the last resort.

| seed | commit | setting | disasters | outages | calls | plants reported | reports |
|---|---|---|---|---|---|---|---|
| 7001 | aab35d6f | The checker before this change. Upgrade, power loss, last resort | `whole_cluster` | | 5,275 | | |
| 7002 | aab35d6f | Two administrators | `rolled_back_disks` | `returning_machine` | 5,097 | 109 of 109 | |
| 7003 | 2dc6fd68 | Two administrators, last resort | `emptied_witnesses` | `lost_pool`, `two_replicas_away` | 10,733 | 109 of 109 | |
| 1 | 2dc6fd68 | CI's, in 87 s instead of the earlier 67 | `isolated_referee` | | 4,330 | 109 of 110 | A |
| 1 | 2dc6fd68 | CI's, on two cores | `isolated_referee` | | 3,619 | | **B** |
| 7005 | 080edfc4 | Upgrade, power loss, two administrators, last resort | `rolled_back_disks` | `lost_pool` | 8,176 | | C |
| 7006 | 080edfc4 | Overlapping faults, `lost_after` 3 s, 4 outstanding creates | `rolled_back_disks`, `emptied_witnesses` | `first_disks`, `returning_machine`, `two_replicas_away` | 16,159 | | D, E |
| 7007 | ed2752e8 | Power loss, last resort | `whole_cluster` | `first_disks` | 6,150 | 108 of 108 | |
| 1 | 7f9ab62b | CI's | `isolated_referee` | | 4,462 | | F |
| 7008 | 7f9ab62b | Upgrade, two administrators, last resort, at a load of up to 490 | `emptied_witnesses` | `returning_machine` | 5,022 | 105 of 107 | G |

| | report | outcome |
|---|---|---|
| A | The plant of `L10/lost-during-outage` was missed | The rule exempts operators that had a fault just before the outage, which all had. That now applies only with a short `lost_after`, and the same history reports all 110 |
| B | `C7/unjustified-refusal` of a first enrollment | [A bug](bugs/first-enrollment-is-refused-during-an-outage.md), which is fixed |
| C | The last export of the ledger failed with a TLS error | The tool's error. It used a kept connection to a replica that the second last resort had killed. It now opens a new one |
| D | `C7/unjustified-refusal` of approvals for an earlier policy epoch | The refusal was right: the tool had approved under a policy that was replaced 5 s earlier. **The new rule was changed after it fired:** a change of the policy now justifies a refusal from the tool's read of that policy on, instead of from its approval |
| E | `L9/expectation`: one operator kept two epochs | It ran twice during `rotate-pool`, and registered epochs 4 and 5 within 0.2 s. Three keys of generation 3 were reshared in between, so the [documented limit](../docs/operators.md#limits-on-rotations) kept epoch 4 for 90 days. Runs then set `repair.min_generation_age` to 1 s, which [a review undid](#the-review-of-the-extension) |
| F | A plant raised an exception | The tool's error: it paired a Bitcoin address with an Ed25519 key. The same history now reports all 110 |
| G | Two plants were missed | Both plants were corrected, and the same history now reports all 107. That of `B4b` had no session ID, like a cheat of that run's lying runner, and so got a label |

### Promises that remain unchecked

No run has a lying replica or witness, a full disk, a clock jump, over 66 operators or a duration of over ten minutes. `keyforge-verify` decides whether evidence convicts, whether a draw follows from its proof, and whether checkpoints are signed. The IDs are those of [the list](../interop/promises/promises.md), which omits the rows without one.

| promise | tests instead |
|---|---|
| B7, K6: no bias and no rogue key | `TestOffsetRemovesBiasOver10000Keys`, `TestRogueKeyFailsOnlyOnItsProofOfPossession` |
| B8, T2: rates, latencies and resources | The files of `scenarios/` |
| K5: secrecy of shares, and single use of pads | `TestNoPadIsReturnedTwice`, `TestDealerCannotFrameARecipient` |
| Equivocation for every split; late and unused dealings | `TestEquivocationIsConvictedForEverySplit`, `TestDealerOfALateInvalidDealingIsEjected`, the simulation |
| E8: floods | `TestRateLimitDelaysOnlyTheFloodingPeer`, `TestOnlyEvidenceOfAMemberAboutItsSessionIsExemptFromTheBudget` |
| S2, S19: the replicas' keys obtain nothing; attested links | `TestFiveReplicaKeysObtainNoSignatureOfAPinnedKey`, `TestReplacedSpendingKeyAvoidsNoApproverOnceTheLinkIsAttested` |
| S20: what an approver sees, PSBTs of version 2, and `psbt create` | `TestReviewRefusesATransactionThatCouldDifferFromIt`, `interop/chains` |
| Key commands and wrapped key files | `TestKeyCommandEndsAtTheTimeoutAndAtASignal`, `TestWrappedKeyFileHidesAndKeepsItsSecrets` |
| L14: pruning of disputed sessions | `TestLedgerRefusesToPruneWhatIsNeeded`, `TestStoredDealingEjectsAfterItsSessionIsPruned` |
| O3, and older key files | `TestRestoredOlderKeyFileDoesNotAllowDestruction`, `TestOlderKeyFileRegistersNewEpochAndRecoversLater` |
| R2: full and damaged disks | `TestFailedWriteOrSyncStopsItsNodeAndLosesNothing`, `TestEveryDamagedFileStopsItsNodeOrChangesNoAnswer` |
| R3, C18: a compromised replica, also against the SDK and the proxy; forks | The simulation, `TestOneReplicaCanNeitherHideNorInventAClosing`, `TestForkStopsDealingOnEitherBranchAndSurvivesARestart` |
| R8: handovers, also for a low disk or a wrong clock | `TestImpairedLeaderHandsOverOnce`, `TestLeaderWithALowDiskHandsOverUnlessAllAreLow`, `TestLeaderWithAWrongClockTakesTheBlameAndHandsOver` |
| `set-address` | `TestNodesAndClientsReachAReplacementAtANewAddress` |
| W2: lost machines answer no read | `TestSurvivingDisksRecoverAndLostMachinesObtainNothing`, `TestNoLeaseOutlastsARecovery` |
| D3, D11: damaged archives, and buckets | `TestFollowingArchiveFindsDamageWithoutARecord`, `TestOutageOfABucketIsNoDamageButAMissingObjectIs`, `TestArchiveMovesBetweenADirectoryAndABucket` |
| D14, and erased secrets in a last resort | `TestHoldersEndAndRefuseEarlierRunsOnceTheyKnowOfTheLastResort`, `TestLastResortRefusesALedgerWhoseSecretsAreErased` |
| A1: the referee's own count of signatures | `TestActionsApplyOnceAndOnlyWithAQuorum`, `TestAFenceNeedsAQuorumOfAdministrators` |
| A5: exemptions | `TestRetirementWaitsForEveryKeyThatIsNotExempt` |
| U1: releases before the previous one; the selection's conditions | `TestStoredClusterUpgradesAndSignsAndResharesEveryKey`, `TestSelectionWaitsForItsConditionsAndForceForAnArchiveAndAQuorumOfWitnesses` |
| C4 to C6: refusals of diverged ledgers and invalid files | `TestReopeningOnADivergedLedgerChangesNothing`, both checkers on `vectors/` |
| Quotas, the console, settings and secrets in logs | `TestExhaustedQuotasDoNotBlockTheReplacementOfASpendingKey`, `TestOnlyAdministratorsAndAuditorsSeeTenantsAndTheConsole`, `TestFlagsOverrideEnvironmentOverridesFile`, `TestLogOmitsSecretsInEveryFormat` |

## Protocol version 6

A model that wrote none of the product ported the Python recorder and checker of version 5, which are outside the repository. The same model reviewed the tests, and made [one fix](bugs/reset-keeps-lost-sharing.md). Nobody has reviewed the port.

**In 39 recoveries without loss, nothing acknowledged was lost or contradicted. The runs found [one bug of availability](bugs/uncertified-change-splits-client.md), which is open, and showed two ways in which the last resort promises less than version 5's recovery.**

### Method

Five replicas, two coordinators and 48 operators run as processes in a network namespace. Four tenants create, read, reshare, sign, close, export and replace keys, while nodes are killed, paused, partitioned and given old or empty disks. Six operators cheat, and administrators change tenants, operators, themselves and keys. The checker's only input is the record of every call and the exported ledgers. It requires one ledger index that explains each response, and a cause for each refusal.

### What the port changed

| part | change |
|---|---|
| Formats | Skip the binding (action kind 63: number, 3 bytes, kind). Decode action 27 (term, size, root, nonces, loss flag) as the recovery, action 28 and record 62 as resumptions, and record 53 like 46. Action 23 and record 60 are gone |
| Segments | **A recovery without loss starts no new segment of the history.** So every rule holds across it against one final ledger, and the whole earlier comparison of lost records does not apply. The replicas no longer run once more to export the lost ledger, which would certify more of it. One export just before the disaster must be a prefix |
| Timelines | Each recovery sets every vault's closing sequence to 2^20 times its term, also of later vaults, and a read must show exactly that. Only a last resort adds an audit event, repeats cursors or suspends. A reopening may have the sequence of the running closing. The exception for a reinstated closing step is deleted |
| New rules | No call succeeds between the disaster and `referee recover`. Every index shown before lies below the recovery's size. No session is issued across a recovery. While the replicas reach no operator, no call shows a later record. An action that is "already in effect" has a record. A suspended tenant has no request, closing or redraw. A resumption follows a recorded backup, and has the recovery key of the time of the loss. After a last resort, authority changes stay, and no replaced spending key signs |
| Faults | An operator's old or empty disk includes its witness store, and a duplicate process has its own. At most ten operators of a run suffer any of those |
| Without loss | `referee fence --authority` with the longest operator's file; `restore --fence` on two or three replicas, in sequence or at once; `recover`. Clients, operators and the archive get no command. Replicas that do not survive also lose their `.authority` files |
| Its disasters | A following, stale or stopped archive, or none; one or two surviving disks; a VRF replacement with two operators down; replicas isolated from the pool during three actions; a kill of the whole pool too; a second disaster within 2 s; and a killed restore on each replica while pool faults continue |
| Last resort | From an archive that lacks 2 to 8 s and a change of administrators, without trying the witnesses. Then `operator reset`, a new archive, `resume-tenant`, and `key reconcile --recovery-key`. The lost keys are the observed ones beyond the archive. Before it, the replicas run once more, cut off from clients, to export their ledger |
| Forbidden calls | `RecoverReplica` replaces `ListMissingKeys` |
| Planted violations | Those for the listing and for reinstated records are replaced by ten for the new rules. On seed 1, all 77 have a target and are reported. Two first changed the wrong segment's ledger, and were corrected |

### Every run

The machine's load was between 30 and 490 on 32 cores. The seed does not fix the timing.

| seed | commit | setting | without loss | last resorts | other faults | calls | keys | signatures | reports |
|---|---|---|---|---|---|---|---|---|---|
| 1 | a856cac9 | | 2 | 1 | 34 | 13,670 | 303 | 654 | B |
| 2 | 8ba90222 | | 5 | 0 | 48 | 16,226 | 298 | 786 | |
| 3 | 0be1e249 | Overlapping faults | 3 | 1 | 41 | 15,193 | 317 | 727 | B |
| 8 | c6c0a975 | Killed restores | 3 | 1 | 35 | 12,696 | 272 | 654 | |
| 4 | 1aeb3d49 | 38 operators, `lost_after` 3 s | 5 | 0 | 47 | 14,636 | 311 | 816 | **A** |
| 5 | 1aeb3d49 | 70 operators | 2 | 1 | 35 | 12,229 | 250 | 540 | C, D |
| 4 | 6582a2bd | As before, and the failed change is repeated | 5 | 0 | 45 | 13,442 | 288 | 734 | |
| 6 | f842aaba | Overlapping faults | 3 | 2 | 23 | 15,001 | 320 | 644 | C |
| 7 | df285927 | | 7 | 0 | 54 | 23,877 | 484 | 1,176 | |
| 9 | 333ee6da | 40 operators, overlapping faults | 2 | 1 | 31 | 17,137 | 227 | 374 | E |
| 10 | 8024be88 | 1.5 times the load | 1 | 1 | 28 | 9,551 | 184 | 455 | |
| 9 | 624e7889 | As before, shorter, with the refusal of E | 1 | 1 | 11 | 7,420 | 143 | 343 | F |

The rule against a suspended tenant's redraws was added when the product began to reject them, before seed 9. It reports those of the earlier runs. Each last resort also lost the records beyond its archive, as documented. In seed 1 and the first run of seed 9, a dealer that cheated absent members qualified before its ejection, which is a documented limit.

| | report | outcome |
|---|---|---|
| A | One tenant's profile refused 20 calls, and four checks of the final audit failed | [The open bug](bugs/uncertified-change-splits-client.md). The scenario had abandoned a failed change of administrators. It now repeats that, as the manual says, and an option keeps the old behavior |
| B | Before `recover --accept-loss`, no holder exported a lost key without a pin (status 3). Afterwards they did | Version 5 allowed it through the listing. The manual now says that it needs the referee. The rule still reports it, with a label |
| C | Three acknowledged keys from the last second before a last resort had 1, 8 and 14 shares, and are **lost for good** | Version 5 kept pending shares. It is a limit in the manual, and the rule reports it with a label. These runs skip `restore --fence`, which the manual says to try first |
| D | A signature was invalid | The tool's error: it repeated a request by vault ID after the vault had a second key, under which the signature verifies. It now forgets the requests of lost keys |
| E | After a last resort, a restore from the genesis refused, which ended the run | Correct: the witnesses led it into the abandoned branch. The tool now requires that refusal, and then restores from the new archive |
| F | The watch of verdicts seemed out of order | The checker's error: the last resort had lost a verdict, and its operator was ejected again after another one. The watch had printed all three. The rule now ignores a lost verdict, and requires the later one. That history passes it |

### Not checked

- A lying replica or witness, returning lost machines, forks, and the upgrade. The simulation and the tests have those.
- A real power loss: SIGKILL keeps unsynced writes. Full witness stores, full disks, and clock jumps.
- A last resort that loses administrator actions other than authority changes, `--retire`, `--source`, and a quorum above one.
- More than 70 operators, and runs of more than six minutes. The list of promises is that of version 4, with the changes above.

## Protocol version 4

Two models checked this round, one after the other. The second made its own list of promises, reviewed and extended the
first one's programs, and made the runs of this section. [The first check](#the-first-check) is summarized below.

**The second check found two faults at bf1c390, and one of them destroyed keys. Both are fixed. At b0e4b71 it found no
violation on one machine, and no wrong response or loss on nine virtual machines with power loss.** There, one replica
[stopped on a corrupt file](#a-replica-that-panicked), which the recorder probably caused. Each run was made once. Its author changed some rules after seeing their reports, and nobody
has reviewed [those changes](#dismissed-alarms).

### What the runs found

| fault | evidence | fix |
|---|---|---|
| A crash of the pool together with the referee destroyed old keys that the backup lacked, if they had just been reshared. The manual admitted such a loss only for keys from the last 5 s | A key that was 26 s old had 21 holders of generation 1 and 10 of generation 0. In a directed run, 4 of 40 keys had 13 to 16 old and 15 to 18 new shares, and could not be combined. An earlier directed run with 16 keys lost none, because the operators' sync timers were aligned | 70d3393. The directed run then had 31 old shares of all 40 keys |
| `share combine` refused 21 valid shares of a key from just before a disaster | 20 holders had not seen its record, and reported ledger index 0. The command separated shares by that index | 7eca94b |

A holder deleted its old share in the write that stored the new one, and synced that within 5 s. These were the options:

| option | effect |
|---|---|
| Sync after each reshare's outcome | Narrows the interval to the difference between the holders' streams, but does not close it, and costs a sync per batch during a rotation. Not built |
| Sync the new share before acknowledging | Closes it, but puts 31 syncs on each reshare's critical path: see [disaster recovery](disaster-recovery.md). Not built |
| **Keep the old share for 15 to 30 s** | One more unsynced row per reshare and holder, and nothing for a new key. Its cost was not measured. It reveals nothing new, because the epoch secret that decrypts the row also recomputes it from the ledger |

Only accepted batches of outcomes drop those rows, so they outlast an outage. A recovery makes them unrecorded shares.
They can be exported only from then on. 200 simulation seeds with a disaster and 200 ordinary ones passed with the change.

The manual also lacked three statements, which b0e4b71 adds:

- A recovery does not reinstate a `choose-branch` that names a lost entry, and lists it.
- After a power loss of the pool, the list of lost keys stays incomplete: a few holders report keys that the others lost.
- A session that is open in the backup resumes with the same dealings. It can issue another key than the lost one, which
  was observed. By reading, the two are then related, so an export of the lost key can expose the new one.

### A replica that panicked

On the virtual machines, a replica panicked inside Pebble 2.1.7 with `unknown metadata type: <nil>`, 34 s after all
servers had lost power. Pebble does that when a blob file is corrupt at its opening, before it calls our handler. The
other four kept serving, and no response was wrong.

The recorder had copied that replica's data directory without a sync 43 s before the power loss, and had put the copy
in its place. The replica had restarted 3 s before the copy, which flushes tables and blob files. So the power loss
probably emptied a copied file. **That is inferred:** the disk was wiped by the next disaster, and the run was not
repeated. A corrupt file should stop its node, but this panic does not name the file. That is not fixed.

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
| Cached vaults are never stale | All five replicas are read before and right after each reshare, closing and reopening, and after each create, including paused and partitioned ones. Each read shows the acknowledged state |
| A minority serves no read | No read that starts during a partition succeeds on its minority side before it heals |
| A confirmed revocation survives the next instant | Auditors are revoked and a spending key is replaced continuously until each disaster. Every confirmed one holds afterwards |
| A revocation is confirmed only by a majority | With 20 of 40 operators paused, it is in effect and exits with status 3, also when repeated. With 21 running it succeeds, and survives a recovery with the other 19 and only two of those |
| A damaged archive is reported | `verify-backup` exits with 1 and `restore` with 5. `backup` does not extend it, and `recover` refuses it if it is shorter than the recorded backup |
| Exemptions and branch choices are bound to their ledger | An exemption within the backup is reinstated and completes its retirement. One beyond it is listed, and cannot be submitted again. No other record is listed |
| Moved nodes and the protocol version survive | A moved replica and coordinator connect, although no other node's configuration names their addresses. A backup of version 3 recovers to version 4 |

### Method

The programs are outside the repository. The recorder uses the SDK, the CLI, and each replica's JSON API without retries.
The checker is in Python, with its own curve arithmetic, and imports nothing of the product. It has 83 rules. In the
local record of b0e4b71, 93 violations were planted, at least one per rule, and the rule reported each. One plant had to be
repeated: it first removed keys that an earlier recovery had lost, which that rule does not require again.

A cluster has 5 replicas, 2 coordinators, a following archive, and 54 operators in 6 failure domains. Its closing and
enrollment delays are 8 s. Ten operators and one coordinator misbehave: invalid shares, equivocation, a false accusation,
a malformed dealing, a wrong constant, an invalid partial signature, floods, silence, selective silence and framing.

1. **Faults, 50 s.** While the pool rotates, the leader is killed, paused and wiped, and two replicas' disks are rolled
   back together. Groups of 9 to 21 operators are killed, paused, wiped and rolled back, a coordinator is killed, and
   then every server. An administrator transfers the leadership.
2. **Partitions.** Four times, one or two replicas are cut off from the others, three times with the leader. Clients
   reach both sides.
3. **Actions.** Administrators add, rotate and revoke tenants, add and revoke auditors, admit and retire an operator,
   exempt a key, choose the branch, rotate the pool, and replace the VRF key and themselves. Tenants enroll at once and
   with a delay, cancel, replace a spending key, close, reopen, redraw, authorize an export and create in bulk. The first
   time, administrators also replace the archivist, retire an operator immediately, move a coordinator and a replica,
   and replace the key of one of each, and a cheater is ejected.
4. **Disaster, under load,** and then the manual's procedure. Steps 3 and 4 run four times: with an archive that lacks
   the actions; with a current one; with one that lacks them while all operators crash too; and with one surviving disk.

On nine virtual machines, each replica has one core, and the pool has three machines with four. All eight servers lose
power after step 1, which drops unsynced writes. There are two partitions, the first three disasters are power losses,
and the fourth is omitted.

A second program follows the rarer procedures on 40 operators, with a few creates a second and two of three
administrators. It asserts each exit status, and after each recovery that every key is unchanged and signs, or is listed.
No violations were planted in its record. A disaster follows each of the first four and the last:

- An upgrade from the real cb8afe3, `set-protocol-version`, `approve-certificate`, a P-256 recovery key, and `share combine`.
- Revocations with half of the pool paused.
- `exempt-keys` for a key that cannot move, and a replacement with an offline recovery key.
- A rotation, its erasures, and a damaged archive.
- `recover --intact`.
- A real fork by a lying replica, `recover --source` and `choose-branch`.

### Every run

| commit | setting | recoveries | calls | keys | disputed generations | signatures | shares | verdicts | lost keys | violations |
|---|---|---|---|---|---|---|---|---|---|---|
| bf1c390 | one machine | 4 | 65,967 | 1,373 | 1,133 of 5,077 | 5,914 | 4,290 | 7 | 353 | **1** |
| 7eca94b with the change of 70d3393 | one machine | 4 | 66,180 | 1,428 | 1,193 of 5,248 | 5,926 | 4,482 | 7 | 412 | 0 |
| b0e4b71 | one machine | 4 | 63,978 | 1,366 | 1,075 of 4,959 | 5,741 | 4,359 | 7 | 396 | 0 |
| b0e4b71 | nine virtual machines | 3 | 49,150 | 1,110 | 779 of 3,343 | 3,840 | 3,101 | 7 | 435 | 0, and the panic |

Calls include refusals and connection errors, which are over a quarter of them. Lost keys are acknowledged keys that the
restored ledger lacks. All were listed, except 4, 1, 1 and 1 from the last 5 s before the pool crashed too, as the manual
allows. Six to 13 per run were exported. A current archive lost at most two keys, acknowledged at most 57 ms before the
disaster. The local run at b0e4b71 had 10,265 reads around changes, 258 of a minority, and 111 confirmed revocations and
replacements. Its slowest ejection took 128 ms, and its slowest SDK call outside a disaster 10.1 s; on the virtual
machines these were 884 ms and 10.2 s. The single machine was
shared, with a load average of 100 to 300 on 32 cores.

| commit | the rarer procedures | recoveries | commands | violations |
|---|---|---|---|---|
| bf1c390 | Stopped at `share combine` | 1 | 121 | **1** |
| bf1c390 | Without `share combine` | 6 | 846 | 0, and two dismissed alarms |
| 7eca94b | All | 6 | 1,158 | 0 |
| b0e4b71 | All | 6 | 1,063 | 0 |

### Dismissed alarms

| alarm | why it was dismissed | change |
|---|---|---|
| An archivist's probe failed | Its profile had the moved replica's old address | The recorder updates it |
| The moved replica had the wrong address | `status` shows the API's address, and the rule expected the link's | The rule expects the API's |
| A recovery called its list incomplete | Remnants of the keys that the pool's crash had lost, one recovery earlier. The report is true | From that crash on, the rule only requires that every operator responded |
| A key was listed as lost, and later existed | Its session was open in the backup and issued it again, and it was reshared before a client read it | The rule no longer needs a read of generation 0 |
| An exemption beyond the backup was reinstated, and could be submitted again | The only entry in between was reinstated too, so the ledger had the signed root again | The procedure puts a record in between that no recovery repeats |
| In a record of the first check, an export gave 17 and 12 shares of two generations | All exports of the first preceded those of the second, so a reshare fell in between | None |

### The first check

Another model made these runs, with 71 of the rules, at most three recoveries, no partition, and without the rarer procedures.

| commit | setting | recoveries | calls | keys | disputed generations | signatures | shares | verdicts | lost keys | violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 737098e | one machine | 3 | 32,627 | 829 | 726 of 2,722 | 3,314 | 3,381 | 7 | 134 | **5** |
| 737098e | nine virtual machines | 2 | 73,827 | 1,948 | 1,099 of 4,767 | 6,988 | 7,083 | 7 | 243 | **1** |
| b9ebc75 | one machine, 2.5 times the rate | 3 | 67,437 | 1,719 | 1,240 of 5,160 | 7,182 | 6,413 | 7 | 249 | 0 |
| bf6aae1 | one machine, twice the rate | 3 | 85,439 | 1,372 | 1,070 of 4,247 | 5,652 | 5,303 | 7 | 210 | **3** |
| bf6aae1 | nine virtual machines | 2 | 49,250 | 1,348 | 783 of 3,184 | 3,605 | 4,986 | 7 | 194 | 0 |
| f4ec298 | one machine, twice the rate | 3 | 54,190 | 1,347 | 1,053 of 4,060 | 5,600 | 5,140 | 7 | 206 | 0 |
| f4ec298 | nine virtual machines | 2 | 31,939 | 850 | 528 of 2,218 | 2,222 | 3,024 | 7 | 196 | 0 |

At bf6aae1, `referee recover` called its list incomplete, because four operators still held the superseded generation of
a listed key; f4ec298 fixes that. At 737098e, two sentences of the manual promised too much, and were corrected. `Sign`
continues on a restored ledger for a cached key that the ledger has kept, and a session that is open in the backup can
issue a lost key again.

That checker's author corrected nine rules after seeing their reports. The last four explain its 11 alarms at
f4ec298. The second model reviewed all nine, and repeated the check of both records of f4ec298 with its own rules.

| correction | review |
|---|---|
| The CLI prints a restore as a warning | Right. A removed warning is reported |
| A repeated request ID need not succeed for a lost key | Right |
| Shares are not separated by ledger index, which can be 0 | Right, but **`share combine` had the same error**, and the correction hid that |
| A verdict can precede the cheater's report of the delivery | Right. A verdict before any cheat is still reported |
| An invalid partial signature names the key's session, in which the signer did not cheat | Right |
| A lost key need not sign before its session issues it again | Right. A refusal for a retained key is still reported |
| A resumed session is no second draw | Too wide: equal session IDs sufficed. It now needs the same vault, and a recovery that lost the first key |
| A new client's signature is verified under the vault's current key | Too wide: it applied to every vault. It now needs a lost first key |
| A listing that began before the disaster can show a running closing | Right. A later read that shows one is still reported |

### Not checked

- 300 operators, saturation, packet loss, full, slow or corrupt disks, clock jumps, and runs of over 10 minutes.
- A lying replica under load, and so the pins' defense against a compromised referee. The cheaters and their log are the testbed's.
- A recovery that stays at version 3, `--accept-erased-secrets`, `operator rotate`, `replay`, `backup` and `restore`, address
  lookups, and the console. The rarer procedures ran on one machine only.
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

The model that wrote the checker corrected two of its rules after that run. One compared a listing with a vault ID that the call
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

## Two replicas that stay away

The outage `two_replicas_away` expected a key from three replicas, by the rejoin that [was undone](rejoin-without-all-replicas.md). It is now `two_replicas_lost`, which checks R7 as the manual states it: the other two start with empty disks. The stronger expectation remains as an expected failure of the replication's tests.

## The review of the extension

A model that wrote none of it ran five new seeds. Four passed, and 9101 met the outage above. It judged `repair.min_generation_age = "1s"` weaker, because no run could then notice a rotation of the pool that obeys the limit of 90 days. The default is restored, so a duplicated operator's second epoch can cause the report of seed 7006 again. These remain:

- A policy change since the tool's read excuses any refusal of approvals, also of those for the new policy.
- After an aborted run, the checker takes an old copy for the final ledger, and reports false violations.
- It reports an enrollment that a recovery has canceled as an unjustified refusal.

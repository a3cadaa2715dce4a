# Replaced tests

## Problem

A redesign can pass by weakening its tests. A model that wrote neither the changes nor the replacements compared them
with bc3c82c.

## Method

Of the 494 Go test, fuzz and example functions of bc3c82c, 325 had the same tokens at 463c3d7 (ignoring case and moved
packages), 155 differed and 14 were gone. Every difference was read; most are renames or additions, and the tables list
the rest. So were the differences in the audit, the history check, the simulation and the session and replication
harnesses, and the removed lines of the TypeScript tests. Other fixtures were not compared. No scenario file of bc3c82c
has changed.

## Weaker without need, and now restored

| test | what was lost | now |
|---|---|---|
| `TestRollbackAndUpgradeUnderLoadFailNoRequest` | its replacement used SIGTERM, and 5 of 7 | The first upgrade and the rollback use SIGKILL. `TestRollingKillUnderLoadFailsNoRequest` kills every node at 21 of 31. Selecting a lower version is gone by design |
| audit: a cheater qualified although a connected victim got its dealing | off for a whole run with a lying replica | off only for a cheater whose evidence that replica withheld at the time |
| simulation: a draw skipped a returned operator (new, relaxed after a failure) | any honest replica's crash exempted every open session | only the crash of a replica that then signed the key |
| simulation: stored keys verify at the end | verified only when applied | both |
| `TestKeysSurviveReplacementOfWholePool` | polled for 25 proven holders, and interpolated one key | again interpolates every key from 25 shares, and also signs |
| `TestOneMispredictionExcludesNobodyAndRestoresTheGracePeriod` | no replacement | `TestReturnOfAnUnresponsiveMemberExcludesNobodyAndRestoresUnanimity` |
| `TestEarlyDisputeKeepsTheVictimsComplaintWindow` | one victim in place of two | also `TestEachOfTwoSlowVictimsDisqualifiesItsDealer` |
| `TestBatchNeedsSignedCheckpoint` | tested too few signatures, but no missing checkpoint or invalid signature | `TestBatchNeedsACheckpointWithValidSignatures` |
| `TestBucketSumMatchesTheLibrary` | three sizes, including the largest | restored in `TestAdditionChainSumMatchesTheLibrary` |

All passed without a change of the product, as did 300 seeds and two scenarios with a lying replica.

## As strict, or required by the design

| test | change | judgment |
|---|---|---|
| `TestPersistentSilenceCostsOnlyTheComplaintWindow` | a full window in three sessions, then none | the one exception to the window. New tests cover each of its conditions |
| `TestRestartsAtEveryStepEjectNobody` | restart times follow the 25 ms grace period | as strict: 12 times in place of 11 |
| `TestFewSessionsOpen…`, `TestFewDisputesRun…`, `TestPermanentSuspicion…` | `TestDueDisputesPrecedeNewSessions` | required: an absent member must not shrink admission |
| `TestStalledMemberOfABusyClusterCausesNoDispute` | 64 requests in place of 16 | weaker, by design: an idle cluster disputes early. That up to 40 requests count as idle is a tuning choice |
| three tests of delegated verification | two verifiers | as strict. A key without any follower's answer is no longer allowed |
| `TestVersion1MemberIgnoresACombinationCheck`, version 1 cases elsewhere | members refuse version 1 | required. Its stored data is still tested |
| `TestFlappingOperatorAddsFewRecordsAndReturns` | disconnects from all replicas | stricter: the same bound, and online after every return |
| `TestSamplingFindsAnOperatorThatLostItsShares` | named by `status`, not lost | required: one key marks nobody lost |
| `TestStolenKeyFileIsRetired…` | the key moves by itself | required, and stricter |
| `TestForkedLedgerIsRefusedUntilReset`, `TestStaleBackup…` | a lost key's share is no ordinary entry | required. The first verifies its export |
| `TestSecretIsErased…`, `TestOlderKeyFile…`, `TestEpochRotation…` | erasure needs a certificate and a backup | required |
| `TestDiskWithLostHistoryIsKept` | waits in place of exiting | required, and compares the state |
| `TestTransferSurvivesLossOfDonor` | crashes the actual source | as strict |
| referee's relay, request, stream and pool tests | observe messages and metrics, not fields | as strict |
| `TestEvidenceIsResentUntilSettled`, `TestRecoveryDoesNotStoreSupersededShare` | current messages, a real record | as strict |
| four SDK retry tests | virtual time | the same assertions |
| `TestSeedDeterminesRun`, and every seed's schedule | seed 9 for 7; more faults and cheaters | as strict |
| share audit | verifies the public share that an operator computes | required: listings hold no secrets |
| format 1 exports | need `--allow-uncertified` | the product is stricter; the changelog says so |
| `TestAlertsAndRunbooksNameOnlyExportedMetrics` | polls | required: unknown values are absent |
| `MultiplyOuter` and `SetIf` cases | deleted with the functions | no loss |
| TypeScript checker: mutated fields | 8 for signing evidence | still 12 for the old kinds |
| TypeScript signer and console | the service signs; new page texts | required. The BIP 86 vector moved to Go |
| `TestOnlyThreeReplicasClocksEndTheDelay` (new) | two backdated readings, not the median | stricter |
| `TestReplicaWithALeaderRevealsNoOffset` (new) | two tests with narrower conditions | follows a changed recovery rule; not compared in detail |
| `late` behavior | deals about 25 ms late, not 75 | as strict: it follows the grace period |
| `TestFenceBindsUntilWitnessOrAdministratorReleasesIt` (new) | two tests; a recovery is refused beside live witnesses | stricter |
| `TestDistantWorkerGetsSessions…` (new) | a distant worker gets `minSampleCount` sessions, not 1 | weaker; follows a change of load balancing, and guards no promise |
| `lying-replica-coalition.json` (new) | kills 12 operators, not 3 | the same limits |

## Later changes, up to a8c938b

Read by a model that wrote none of them.

| test | change | judgment |
|---|---|---|
| `TestBackupWithAForgedDrawIsNotRestored` (new) | a version 2 record is restored and reported | required, but no test refused a store any more. `TestStoreWithAnInvalidVersion3KeyIsRefused` does, at the checker |
| `measureSession` of the delay search | reads exclusions from the ledger | stricter: it had counted none |
| `dropSessionMessages` | also drops early deal requests | as strict: the operator is silent again |
| `TestRotationAuditorAndRecoveryCommands` | `approve-certificate` replaces `enroll --wait` | stricter: three more refusals, and a signature before and after the rotation |
| `TestReadNeedsTheCertificationOfOnlyItsKeyAndItsPin` (new) | reverted with its feature | no loss |
| `alloctest.RequireAtMost` | doubled limits in race builds | as strict in CI, which also runs every such test without the race detector |
| tests of affine secp256k1 sums (new) | reverted with their code | no loss |

## Tests of the leader that moved

`disputetest.Leader` no longer contains the real leader, so these run on whole replicas in `referee/sessions`.

| test | change |
|---|---|
| `TestStalledCoordinatorsAreReplacedThenBypassed`, `TestDisputeEndsTheUnanimousAttempt` | The same assertions |
| `TestQueuedDisputeWithAnOfflineMemberIsRedrawn` | The member goes offline by its heartbeats, and five disputes run instead of two |
| `TestCertificateDoesNotOvertakeAComplaintWithinItsWindow` | Asserts the rule, that no key is unanimous once a runner has served dealings, in both orders of arrival |
| `TestLeaderIgnoresTheResultOfAReplicaWithoutAnAssignment` | Removed; `TestLeaderIgnoresTheResultOfAnUnassignedReplica` asserts the same |
| `TestDueDisputesPrecedeNewSessions` | Sets the wait of 500 ms itself, which coordinators no longer report |

## Tests of the scheduler

| test | change | strictness |
|---|---|---|
| `TestLimitConvergesToPeakRateWithBoundedLatency` | The same workloads and bounds on the new limiter, which is told the distance. The spread of costs is random, and a small tenant is present | Without a small tenant, queues are three times as long by design |
| `TestStalledSessionsReleaseBoundedCapacity`, the idle detector's test, `TestDistantWorkerGetsSessionsOnlyWhileTheOthersAreAsSlow` | Replaced by tests of the limiter, the load signal and the pool | Stalled sessions are now bounded by the open sessions, not by the limiter |
| `TestStalledReplicaDelaysNoKeyUntilItAnswersAProbe` | Expects one trial task instead of one probe | Looser: a trial delays one key by 150 ms. The bound of 250 ms is unchanged |
| `TestSecondVerifierAddsNoNetworkDelay` | Waits until the leader knows the distance. A dispute may take 450 ms instead of 300 | The old time appears to have started at a second assignment, 150 ms after the first (by reading) |
| `TestLeaderDelegatesOnlyCertificatesBeyondItsBurst` | Expects that all are delegated on a local network | The rule changed |
| `TestNoReplicaSignsAKeyBeforeTheDelayOfItsAttempt` | Sends the follower the certificate itself | The same assertion |
| Tests of a busy cluster | Set the utilization instead of relying on a rate | The same bounds |

## Exclusions, windows and ejections

No test or scenario limit on them is looser, with two exceptions: the unresponsive operator's window, and the audit's
exemption above, which needs a compromised replica. The window's floor and cap and the abort timeout are unchanged.

The product's timers are shorter, however, which follows from the single deadline. q is the time of t acknowledgements.

| timer | bc3c82c | now |
|---|---|---|
| complaint window of a member that has dealt | max(250 ms, 2q) + max(100 ms, 6q) | max(250 ms, 4q) |
| time to justify | at least 1 s | twice the others' time, and at least half a window |
| grace period's floor | 75 ms | 25 ms |
| wait for a late dealing | half a window | none, if t others qualify |
| a reshare's wait for dealings under load | up to 600 ms | a grace period of at least 75 ms |

No test noticed that the second row let colluders exclude honest dealers: see [worst-delay.md](worst-delay.md). Three
unchanged scenarios missed an ejection or exclusion limit on 8 to 14 contended cores, and later passed on 32 quiet
ones. They were not repeated on few cores.

## The archive

Snapshots, their checker and the correction of their rows were [removed](archive.md), and their tests with them.

| removed or changed | replacement |
|---|---|
| `TestPrivateRowCheckerRefusesForgedBackups`, `TestHonestBackupPassesBeforeAndAfterTheReleaseOfRecoveryData` | `TestForgedPagesAreRefused`, `TestOneLyingReplicaCannotChangeOrShortenTheArchive`, `TestReleasedRecoveryDataNeedsTwoReplicas` |
| `TestRestoreRebuildsTablesThatContradictTheEntries` | `TestEarlierBackupRestoresWhateverDerivedRowsAndRaftTermItClaims`, which also forges the head, the summary and the term |
| `TestStoreWithAnInvalidVersion3KeyIsRefused` | `TestArchiveWithAnInvalidVersion3KeyDoesNotRestore` |
| Tests that allowed an erasure with `referee backup` | They pass `--output`. Another requires that standard output is not recorded |

## Protocol version 2

Its sessions no longer run, and replicas no longer serve the programs of bc3c82c.

| removed or changed | replacement |
|---|---|
| `TestVersion2LeaderVerifiesEveryKeyItself`, `TestCreateDuringTheSelectionOfVersion3IsRetryable`, `TestVersion3RulesCannotBeDeactivated` | `TestClusterOfAnEarlierVersionNamesTheUpgradeStep`, `TestOpenSessionOfVersion2IsAbortedAndItsVaultKeepsItsHash` |
| `TestForgedCombinationCheckMakesNoMemberAcceptAnInvalidShare`, `TestEarlierOutcomeStreamGetsNoSignatureOfUnsyncedEntries`, and the uncertified messages of the faulty follower | None: that field and those messages no longer decode |
| `TestSecondVerifierAddsNoNetworkDelay` compared version 3 with version 2 | Its limits are the 160 and 300 ms that version 2 took |
| Tests that ran versions 2 and 3 | They run versions 3 and 4. `TestMutatedRecordsStopNoNode` therefore no longer commits mutated key records without verifications |

## Disputes

A dispute now [ends the unanimous attempt](complaint-races.md), and coordinators relay nothing.

| removed or changed | replacement |
|---|---|
| `TestUnanimousAttemptOvertakesItsDispute` | It required the race that broke promise 4. `TestCertificateDoesNotOvertakeAComplaintWithinItsWindow` requires the opposite, and `TestDisputeWithOneLateDealingEndsWithTheLastAcknowledgement` keeps its limit of 80 ms for a member that answers |
| `TestBusyRunnerSendsBodiesOnlyToMembersThatHaveNotAcknowledged`, and the relay's sender check | Deleted with the relay |
| `TestCoordinatorThatRelaysNoInvalidShareShortensNoWindow` | `TestLoadShortensNoWindow`, with the same victim and delays |

## The lossy recovery

| changed | why it is as strict |
|---|---|
| `TestReplacingEveryKeyFailsNoRequest` restored five replicas without any operator | A recovery now [waits for the operators](lossy-recovery.md), so the test starts them. It also deletes the replicas' `.authority` files, which it had kept |
| Tests of a restore ran `operator replay --reset-checkpoint` | At version 4 they omit it, and require the same results |

## The simulation

| changed | why |
|---|---|
| A key from a draw that skipped an answering operator was accepted if a verifier had crashed since | It is accepted if an honest verifier has lost its link to that operator since, because a starved one [judges the draw late](simulated-recovery.md#wrong-checks). In return, the 4 s now count from the operator's return, not from its offline record |
| `TestLyingReplicaTriesEachKindOfAttack` ran one seed | It runs up to five, until every attack has occurred. Each must keep every promise |
| `TestEquivocatorDoesNotQualifyOnABusyMachine` had its own check | It uses that of every seed, and starts 1 s later for that. 3 of its 48 seeds fail at cb8afe3 |

## Credential chains

| changed | why it is as strict |
|---|---|
| `TestRevokedTenantCancelsAnEnrollment`, `TestReplacingTheCredentialRevokesItsExportAuthorization` and the certificate approvals of `TestRotationAuditorAndRecoveryCommands` ran at the latest version | They are unchanged at version 3, whose rules they test. `ledger/credential_chain_test.go` has [those of version 4](credential-chains.md) |
| Tests that export, close or replace a spending key | They sign with the recovery key, and most also require the refusal without it |
| The forged outcome of `TestFollowerObtainsNeitherJustificationsNorADecryptionOracle` | It gained proofs of possession, so that its control case still decrypts. The assertions are unchanged |
| `TestSplitRecipientSetsAreRepairedAfterTheDeadline` ran at the latest version | It is unchanged at version 3. At version 4, `TestSlowMemberIsNotNamedWhileMoreThanFMembersAreUnserved` has the same faults and time limit, and allows no repeated proof |

## Review of the replacements since cb8afe3

A model that wrote none of them read every changed and deleted test from cb8afe3 to 19cc77e, which is 77 changed files. No scenario file was changed or deleted. Replacements that are not named here are as strict as their originals.

| replacement | what it had lost | now |
|---|---|---|
| `TestDisputeWithOneLateDealingEndsWithTheLastAcknowledgement` | It kept the limit of 80 ms by halving the member's delay. With the original 60 ms a key takes 107 ms, which is the price of ending the race | It runs both delays, each with 50 ms on top |
| `TestAccusationFloodCostsOneJustificationPerDealer`, not listed | The check that no dispute stays active | `TestFloodCostsNoComplaintWindow` makes it on whole replicas |
| `TestStalledWorkLowersTheLimitAndBlocksNothingForGood`, not listed | The bound of 128 stalled sessions. The new limiter has none | `TestStalledSessionsAreBounded` requires it of a leader, whose sessions have deadlines |
| `TestEveryDamagedBackupIsRefused`, not listed | The files of earlier releases got two kinds of damage instead of every flipped byte and every truncation, and no foreign genesis | `TestEveryDamageOfAnEarlierBackupIsRefused`. The new format's test takes every 29th byte, which hits each frame's hash |
| `TestVersion3RulesCannotBeDeactivated` | No test refused a return from version 4 to 3 on a running cluster, or reshared a key at the new version | `TestVersion4RulesCannotBeDeactivatedAndApplyToEarlierKeys` |
| `TestCreateDuringTheSelectionOfVersion3IsRetryable` | Its replacements create no key during a selection | `TestCreateDuringTheSelectionOfVersion4Succeeds` |

These changes were not listed either, and need nothing:

| change | why |
|---|---|
| The disputed limit of `TestSecondVerifierAddsNoNetworkDelay` rose from 300 to 450 ms | The test measures from the last assignment. In its original form, in which the leader has not measured the distance, that is a hedge 156 ms after the first, and the result is still 294 ms. The key takes 490 ms from its request in both forms |
| The tests of `referee/admission` and of the dispute's workers | They moved to `scheduler` with their workloads and limits. That of the idle detector went with its code |
| `TestStalledReplicaDelaysNoKeyUntilItAnswersAProbe`, `TestLeaderDelegatesOnlyCertificatesBeyondItsBurst` | They follow the new scheduler, with the same 250 ms and exact counts |
| `TestSplitRecipientSetsAreRepairedBeforeTheDeadline` | Its workload now needs exactly 21 justifications within the same time, and a second test covers the repair |
| `TestAPISignsNoCheckpointItselfFromVersion3`, `TestClusterAtVersion1NamesTheUpgradeStep`, `TestMemberRefusesASessionOfVersion1`, `TestEveryReplicaRunsDisputesFromVersion3` | Renamed, without their cases for running version 2 |
| `FuzzRestoreBackup`, `TestBackupOfSeveralFramesRestoresIdentically` | `FuzzRestoreFile` and `TestRestoreYieldsEveryRowForAnyPageSize` |
| `TestVaultSaltsSpanPages`, `TestManualFitsItsWordLimit` | The salts' stream and the word limit are gone |

The reviewing model changed one test itself. `TestStaleResponsesHideNoClosingAndAForkEndsByTheManual` passed either surviving disk to `--source`, and failed once when that had 62 entries and the other 69: a replica rightly refuses to abandon entries. It now names the longer one. Its assertions are unchanged.

## Repeated signatures

| changed | why it is as strict |
|---|---|
| `TestHonestCommitteeSignsInOneAttemptAndRefusesAReplay` required a refusal of the same authorization | That is now [a success](audit-log.md#retries). `TestRepeatedRequestsShareOneRecordAndOneRun` requires what the refusal protected: one record and one run for 40 repeats, and a refusal of another message |

## Review of the changes since 19cc77e

The model that ran the [promise check](promise-check.md) wrote none of these. It read them, and the other changes to the simulation, the end-to-end tests and the compatibility tests up to 479ae48.

| change | result |
|---|---|
| `scenarios/large-pool-idle.json` lost its p99 limit of 350 ms in 9a6c68f, which was not listed | **Not justified, and restored.** The reviewing model did not run that scenario, so the limit may be missed |
| A key whose draw skipped an answering operator was accepted only after a verifier's crash. 88edd22 accepts any fault of the link between an honest verifier and that operator | Justified: a replica promises to refuse only while the operator answers it. But the check kept only the last skipped operator of a draw, so that one's fault excused the others. **It now checks each** |
| Draws may skip a cheater that mutates its messages (1fe210a) | Justified: it fails possession checks, which [the manual](../docs/security.md) names as the exception. The check of honest operators is unchanged |
| A read that a lying leader answers must show only what two honest peers had signed | Weaker than linearizability, and exactly the manual's limit for a compromised leader. It applies to one follower, and only to reads in progress when the old index is sent. All other reads keep the full check |
| The fork test continues from the longer surviving disk (17b26fb) | As strict. The faults and assertions are unchanged, and the manual requires that choice |
| `TestSplitRecipientSetsAreRepairedAfterTheDeadline` at version 3, and its counterpart at version 4 | As strict: the same faults and time limit, and an exact count of proofs |
| `TestRepeatedRequestsShareOneRecordAndOneRun` instead of the refusal of a replay | As strict under the new rule: it requires one record, one attempt and the refusal of another message |
| The simulation ignores a refused recovery on a replica with a forged disk | Justified: the manual says that such a replica waits. A refusal by any other replica is still a violation |
| The simulation's convergence check | Stricter: a retired operator must hold no key, and a share must have its generation's ledger index |

Four of the [scheduler's replacements](#tests-of-the-scheduler) are looser than their originals:

| test | result |
|---|---|
| `TestLimitConvergesToPeakRateWithBoundedLatency` | **Not as strict: the product changed.** With the original workload, which has no small tenant, six of its seven cases miss the p99 limit of 1 s, at 1.16 to 1.53 s and the full rate. Long queues at saturation are a deliberate exchange for throughput, but that case had no upper bound left. It now runs too, with 1.6 s |
| The bound on stalled sessions | As strict, since `TestStalledSessionsAreBounded` requires at most 128 of a whole leader |
| A trial task instead of a probe for a stalled replica | Looser, and accepted. One key per trial waits 150 ms, where none did. The interval between trials doubles, and the test keeps its 250 ms and exact counts |
| `TestSecondVerifierAddsNoNetworkDelay` | Looser as a number, and accepted on the first review's measurement, which was not repeated: the original form still gives 294 ms. The test no longer compares with version 2, so it is now only a bound on the latency |

## A precondition of the leak test

`TestTenantRecoversFromALeakWithTheRecoveryKeyAlone` killed every replica and then exported a share, without waiting until the operator had received the key's record. It failed once on a loaded machine. It now checks every member's share after the create, and its other assertions are unchanged. We inferred the cause from the error. The change is [reviewed below](#review-of-the-changes-since-d6917cf).

## Exemptions and restores

These are [reviewed below](#review-of-the-changes-since-d6917cf).

| test | result |
|---|---|
| `TestExemptionIsListedAndNotReinstated` | Replaced by three tests in `inventory/replay_test.go`. An exemption is still listed if it names a lost entry, and its replay is now rejected too. One whose ledger the backup holds is reinstated |
| `TestArchiveWithAnInvalidVersion3KeyDoesNotRestore`, and the invalid key in `TestRebuilderRefusesAForgedSegmentAndKeepsItsState` | **The product changed.** A key that two replicas have signed [now restores](restore-speed.md). Both tests require the same refusal with `VerifiesKeys`, which `verify-backup` sets, and a new case requires the refusal of a forged signature without it |
| `TestClockReadingsAndClosingStepsFromBeforeARecoveryAreRejected` | As strict. It names the invalid signature instead of the closing's sequence, which a recovery now raises |
| The simulation's archivist, after seed 106206 | It follows the product's [new rule](archive.md#private-data-that-nothing-proves) for records, through the same function. Its faults and checks are unchanged. That seed passes with only this change, and `TestArchiveIsNotRecordedBeforeTheReshareThatReleasedItsRecoveryData` tests the real archiver |

## Tests of large pools and read barriers

These are [reviewed below](#review-of-the-changes-since-d6917cf).

| test | change |
|---|---|
| `TestRegisteredOperatorTakesRegistrationsOnlyFromTheLeader` | It sends a changed registration, because an operator now ignores its current one. The assertion is the same |
| `TestConcurrentReadsShareOneRequest` | It counts distinct requests instead of messages, because one request now goes to the leader and the witnesses |
| `TestReadIndexOfAnEarlierBootConfirmsNothing` | It drops the witnesses' queries, so that it still tests ReadIndex. `TestOnlyAnswersOfOneTermToTheLatestQueryConfirmARead` covers their answers |
| `TestSilentLinkClosesAndIdleOrBlockedLinkStays` | **The product changed:** an operator's link closes after five silent intervals, so the expected log line says 1.25 s instead of 1 s |

## Two tests that assumed one term

These are [reviewed below](#review-of-the-changes-since-d6917cf). We ran both on two cores that three to six clusters shared.

| test | result |
|---|---|
| `TestStatusNamesAnOperatorThatDealsLate` | It failed in two ways. The operator was recorded as offline between its two readings of the status, and a starved leader handed over, which resets the counts. It now checks one output, and pauses the operator until the current term has counted three dealings. It no longer shows that three creates suffice; `TestStatusNamesOnlyAnOperatorThatIsOftenLate` does, in virtual time |
| `TestTransferLeaderFailsNoRequest` | It once found the former leader leading again. That was before saturation [excused a slow leader](handover-cascade.md), so we infer that the target had handed back; it did not recur in over 30 runs. A step is now repeated if the term shows an additional election. Its assertions are unchanged |

## Review of the changes since d6917cf

A model that wrote none of them read every changed test up to 7888876, and the leak test's change. No existing scenario changed. Tests that are not listed only gained cases, or follow a changed signature or the singular forms of a message.

| test | verdict |
|---|---|
| `TestTransferLeaderFailsNoRequest` | **Looser, and restored.** Its repetition would hide a handover that sometimes bounces back. The original passed 12 of 12 runs on two cores of a loaded machine |
| `TestConcurrentReadsShareOneRequest` | **Looser, and tightened.** Counting distinct requests allowed any number of copies. It counts messages again: one query per peer, and at most one ReadIndex |
| `TestSilentLinkClosesAndIdleOrBlockedLinkStays` | The product changed for operators, but nothing tested the four intervals of other links any more. `TestSilentLinkClosesAfterItsIntervalCount` now tests both |
| `TestStatusNamesAnOperatorThatDealsLate` | Looser, and accepted: it may pause more than three times, because an offline operator is not drawn and a new term resets the count. It still requires exactly three, and the test in virtual time covers the number of creates. **Since tightened:** three creates must suffice if the operator is online throughout them in one term. It passed 25 of 25 runs on two busy cores |
| `TestLeaderOfASmallPoolStaysWithinTheQuotaOfMembers` | As strict. A waiting session now keeps its weight, so 1,300 keys first raise the limit. Both exact counts are unchanged, and without the quota it fails with 1,100 open sessions |
| `TestLimitConvergesToPeakRateWithBoundedLatency` | Stricter: every case has the original bound of 1 s again |
| `TestSpeculationNeedsIdleCoresAndAnEmptyQueueUnlessItsFlowIsSmall` | **The product changed:** speculation may fill the whole limit, not a quarter of it. `speculation_test.go` has exact counts for an idle cluster, a busy one, a queue and a small flow |
| The colluders' tests in `delay_search_test.go` | As strict. Drafts now arrive in order, as on a real link, and the older tests also pass without that. The optional search draws other strategies per seed from a superset, and allows unasked dealers only for the new strategy |
| The two tests of an invalid key in a backup | **The product changed**, as described above. Both keep their refusal under `VerifiesKeys` |
| The exemption's tests, and the simulation's exemption and archivist | As strict or stricter. The simulation calls the archivist's rule without concurrency, so it could not find [a race in it](archive.md#private-data-that-nothing-proves). The real archiver's test now has a slow commit |
| `TestClockReadingsAndClosingStepsFromBeforeARecoveryAreRejected`, `TestReadIndexOfAnEarlierBootConfirmsNothing`, `TestRegisteredOperatorTakesRegistrationsOnlyFromTheLeader` | As strict |
| `TestTenantRecoversFromALeakWithTheRecoveryKeyAlone` | As strict. It waits for a precondition before any fault, and checks the shares too |
| The import rules | Justified: the verifying packages may also import `parallel`, which imports nothing of ours |

## Two later corrections

A model that wrote neither has reviewed them. The first was **looser, and is undone:** it adapted the cheater to a runner that asked too few dealers, which was a bug. Runners now ask every dealer, and `cheaters-cpu-starved` passed its one run with the original behavior. The second is as strict: a store that keeps its files open still fails, only ten seconds later.

| test | change | strictness |
|---|---|---|
| The behavior `invalid-justification` | In half of its sessions, it deals only after the first dealings are served | Stricter. A busy runner never asked it, so `cheaters-cpu-starved` failed for want of an injected cheat. The scenario is unchanged |
| `TestOpenFilesDoNotGrowWithTheStore` | Waits for Pebble, which closes evicted files in the background | The same limit. It fails with 320 files without the bound |

## Changes since 36c4681

Each file in [bugs/](bugs) names the tests that its fix replaced. These changes also affect a checker or a fault test.

| test | change | review |
|---|---|---|
| The simulation's rule that an operator erases only retired epochs | It fired in 4 of 600 seeds after the [final erasure](final-erasure.md), for an epoch that a removed operator had never registered. Such an epoch cannot be retired, so the rule demanded the bug that kept its key file needed for ever. It now allows exactly that case: no branch has registered the epoch, and the ledger holds the operator's final erasure | Looser in exactly that case, and accepted: such an epoch has no share. A registered epoch still needs its retirement |
| `TestLyingLeaderCannotDeleteEvidence` | Further messages changed the schedule of seed 0, in which the liar no longer receives the evidence. It still checks that seed, and then up to two more until the attack has occurred | As strict, by a model that did not write it: the attack must still occur in a run whose promises are checked |
| `TestSelfRemovalAndRecoveryNeedTwentyOneOperatorsOrAnOverride` | It expected step 3 to start with 20 responses, which [can miss a recorded backup](bugs/stale-responders-bypass-backup-check.md). It now expects a refusal, and makes its other checks with `--accept-erased-secrets` | Stricter: one more refusal, and every earlier assertion remains |
| The scenario `one-faulty-saturated` | `honest_exclusion_fraction` may be 0.002 instead of 0.302. `late_exclusion_fraction` is removed, also from the report | Stricter: the removed fraction had the same limit and was never the larger one |
| The simulation's disaster | A power loss no longer waits 5 s for shares to be synced | Stricter |
| The simulation's cheaters | In even seeds, coordinators collude with two more behaviors, and an equivocation's witness restarts | More faults under the same rules |
| `TestBusyRunnerAsksOnlyThresholdDealersUnlessOneFails` | Replaced by `TestBusyRunnerAsksEveryDealer` | Stricter, as are `requireKey` and `requireNoExclusion`, which excuse no unasked dealer |
| `TestRecoveryDoesNotWaitForLostOperators` | Replaced by `TestRecoveryWithoutLostOperatorsNeedsASignedOverride` | **The product changed.** Its three assertions remain, with the override |
| `TestUnsupportedVersionsNeverMakeReplicasDiverge` | Replaced by `TestUnknownVersionHaltsAtItsSelectionAndAtItsState`. `FuzzApply` allows no fatal error | **The product changed.** Both refusals remain. `TestOpenSessionKeepsItsVersionAfterASelection` restores the dropped check, for every version |
| `TestUnresponsiveOperatorsCostNoTimer`, `TestConcurrentDisputesWithUnresponsiveOperatorsCostNoTimer`, `newHarnessWithUnresponsiveMember` | The silent operators are also disconnected | **Looser, because the product changed:** a connected member keeps its complaint window. `TestSilentConnectedOperatorsCostAtMostOneDeadline` has both workloads with connected operators, and limits each key to one deadline |
| `TestStaleBackupsDoNotOutvoteSurvivingDisk` | The crash waits until the surviving state is synced | **Looser:** it no longer covers a survivor with unsynced state |
| `TestAgreedReadTakesTheHighestSequenceOfTwoEndpoints` | It calls `readVaultStatus` instead of `GetVault` | **Narrower, and restored:** it calls `GetVault` again |
| `TestFlowBelowItsFairShareDoesNotWait`, `TestMemberAnswersABoundedNumberOfProposals`, `TestStatusAndMetricShowAnArchiveThatFallsBehind` | Bulk work gets a turn, replicas get the first refusal, and an archive repeats its report | **The product changed.** The counts and bounds are as exact |

A model that wrote none of the changes reviewed them up to a4b185d, by reading only. It read the diffs of existing scenarios, of existing files in `internal/testbed`, and of each test file with a changed or deleted line. It did not read test files that only gained more than ten lines, fixture packages such as `refereetest`, or new files, except the tests named here.

## Creates after a recovery

A recovery now [suspends creates](bugs/known-3-archive-lag-second-key.md), so the tenant accepts the loss in `refereetest.Cluster.AcceptLoss`, `acceptLossWithClockOffset`, the simulation, `TestRestoreFromBeforeARotationKeepsKeysUsable`, `TestBackupRestoresARefereeThatLostEveryDisk` and `TestStaleResponsesHideNoClosingAndAForkEndsByTheManual`. `TestLostExemptionDoesNotApplyToAnotherKeyAtItsLedgerIndex` adds a record to keep its indices equal. The simulation counts a revoked certificate as accepted if its create meets the suspension. No assertion was removed.

Review, by a model that wrote none of them: as strict. `AcceptLossAsTenant` ignores a rejection, but the next create then fails. A suspension could pass for the refusal of a revoked certificate, but these tests read the revocation from the registry, and the simulation tells the two apart. The exemption's test still requires equal indices. The simulation now checks the suspension itself.

## Actions without a quorum of operators

`TestRetirementWaitsForAKeyUntilItIsExempt` and `TestVersion3ClusterOpensWholeAndSignsBeforeAndAfterTheUpgrade` expected an action to succeed while too few operators ran to [confirm it](bugs/known-5-last-action-lost-unlisted.md). They now expect that it is reported as in effect but unconfirmed, and check its effect as before. For the same reason, the console's test admits its operator before it kills eleven others (ac9eb00).

Review, by a model that wrote none of them: **the product changed,** and the tests are as strict. Both Go tests require that specific error, and fail on a success. The console's test has the same commands, pages and assertions.

## A survivor with unsynced state

`TestStaleBackupsDoNotOutvoteSurvivingDisk` again covers a survivor whose state is not synced, as a second case that asserts the loss of those writes. The fixture's `acceptLoss` names the last unapplied entry, as a [recovery](unapplied-log.md) now does.

Review, by a model that did not write it. As strict. The synced case keeps its assertions, and both cases check how much the survivor has applied.

## Approvals of runners and reports of the leader

No assertion changed. Four tests that request a justification now carry [a runner's approval](runner-approval.md), so that they still reach their checks. `TestFollowerErasesNothingWithAForgedReshareAndRegistration` drops [the reports of the leader](bugs/follower-announces-a-term.md), so that its holders still follow the liar, and the fixture of `leaderlink` ignores queries. `TestBlockedPathsToTheLeaderStopNoSignature` is stricter: it also blocks the other replicas' dials.

The simulation's lying replica now signs the true checkpoint for its victims before it forks. In 1 of 600 seeds, a victim still held its false signature, withdrew before it had signed its own branch, and left no fork for an operator to detect.

Review, by a model that did not write it. As strict. The approvals and the dropped reports only let each attack reach its check. The retraction corrects a wrong wait: a victim that withdraws leaves its branch with two signatures, so no operator can hold a proof of a fork. The attack is now stronger, and the checks are unchanged. No seed covers that early withdrawal any more.

## A closing that a recovery reinstates

`TestReopenedVaultStaysOpenAndAClosedOneIsListed` required that a lost closing stays listed and can be repeated. It now runs at version 4, with the same assertions, and `TestClosedVaultStaysClosedAcrossRecoveries` covers [version 5](bugs/known-5-closed-vault-reopens.md).

Review, by a model that did not write it. **The product changed,** and the tests are as strict. The new test also keeps the reopened vault open at version 5.

## A descriptor with a VRF key

The [new field](bugs/known-7-vrf-key-change-during-session.md) changes every seeded session. With a zero key in the fixture, `TestOffsetRemovesBiasOver10000Keys` counted 7,366 for its control, 3.1 standard deviations below 7,500. The same inputs gave 75,026 of 100,000, so that was chance. The fixture now names its VRF key, as the ledger does, and the count is 7,543. No limit changed.

Review, by a model that did not write it. **Unsound, and replaced.** Other samples made it pass, and each change of a format failed one of four assertions about once in 100 times. Both bias tests now take three times the samples and allow five standard deviations, so the absolute tolerance is 4% smaller. They pass with either fixture: the control counts 22,468 of 30,000 with the zero key, and 22,555 without it.

## Repeats that are in effect

A [repeat now succeeds](bugs/repeated-request-is-refused.md), so these tests expect that in place of its refusal:

- `TestExitStatusMatchesTheLedger` no longer excuses any refusal of a repeat. It counts each effect from before the command, and has two more clusters.
- `TestAdminCommandsDecideNothingFromAStaleReplica` requires "already in effect" from the second revocation.
- `TestRevocationByKeyRevokesOnlyThatKey` and `TestActionsApplyOnceAndOnlyWithAQuorum` expect `ErrAlreadyApplied`. The second has a new case for `ErrUnknownTarget`.
- `TestEarlierAddressProposalCannotOverrideALaterOne` and `TestRotationAuditorAndRecoveryCommands` give the earlier proposal another address, and require the same refusal.

Review, by a model that did not write it. **The product changed,** and the tests are as strict or stricter. Each refusal of a request that is not a repeat is still required, and no repeat may add an effect.

## A cancellation of the next sequence

`TestCancellationIsSentAlthoughTheStatusShowsNoPendingKey` required the signature that [canceled later enrollments](bugs/stale-cancel-discards-next-enrollment.md). `TestCancellationNeverNamesTheNextEnrollment` replaces it, and still requires one request. A new case of `TestCancellationFailsOnceTheEnrollmentIsActive` requires a failure if a stale status hid a pending key.

Review, by a model that did not write it. **The product changed,** and the tests are as strict. A stale status still cannot make a cancellation succeed without effect.

## Disasters under load in the simulation

`checkLostKeys` required the keys of the converged ledger in one list, before step 3. `checkKeysAreListed` adds every acknowledged key, and applies to each list that is called complete. In three of five recoveries, step 3 no longer waits for all operators; the full list is then required afterwards, without lost reshares. A vault may be closed after a recovery if the restored ledger had closed it, which a return to another branch needs. Two cases are exempt from the new checks: the listing of a disputed reshare from the last seconds, and the rescue of a disputed key with a wiped member.

Two rules fired in the first 3,000 seeds, and were then narrowed. A list from a version 3 backup that lacks unretained records may be called complete: that is a small open bug, and step 3 refuses such a backup because a longer one is recorded. An operator may erase an epoch that only an abandoned branch has registered, once the current branch has a later one: no ledger can retire that epoch, and the lost keys must still be rescued.

The exemptions for [a version 3 backup](bugs/version-3-backup-list-called-complete.md) and [a disputed reshare](bugs/disputed-reshare-unlisted.md) are removed, because both bugs are fixed.

Review, by a model that did not write it. Stricter overall, and three exemptions were **too wide, and are tightened:**

- **The erasure of an abandoned epoch.** The old rule was wrong, not the product. An erasure covers skipped numbers only once a recorded backup holds the later registration, and a branch that registered the skipped epoch cannot extend that backup. But the new rule allowed it from the later registration on. It now needs that backup and a recorded erasure, which `TestAbandonedEpochIsErasableOnlyAfterARecordedBackup` tests. The rule still accepts the erasure of an epoch that only an abandoned branch has retired.
- **The rescue of a disputed key.** Any wiped member excused any failure. Now the key must be from the last seconds, and the exported shares must reach the threshold with those of the wiped members.
- **Closed keys.** One closing exempted a key for ever, also after a recovery had reopened it.

With these rules, 2,165 seeds with a disaster met the first exemption once and the second 15 times. One seed failed, with a stalled copy of the state; it passes since that stall's fix. The exemptions of a version 3 list and of a disputed reshare have since been removed.

## A second disaster in the test of abandoned epochs

`TestAbandonedEpochIsErasableOnlyAfterARecordedBackup` needs a ledger that has skipped epoch 2. After an unrelated change, its seed drew a second disaster, which restored the branch that had registered and retired that epoch. The test's deletion of that retirement then made a valid erasure a violation. It now has one disaster, and the same assertions.

Review, by the model that wrote the test but not the change. As strict: the test's premise excludes a return to the lost branch, and other seeds keep the second disaster.

## Using up a recovery's authorization

`TestRecoveryNeedsAQuorumForExactlyThatRequest` calls `consumeAuthorization` before it checks for a replay, because [verifying no longer uses it up](bugs/refused-recovery-starts-partly.md). Its assertions are unchanged.

Review, by a model that did not write it. As strict, together with `TestOnlyAnAppliedRecoveryUsesUpItsAuthorization`, which requires that the handler itself uses the authorization up.

## A wrong constant that arrives late

`TestDealerThatResharesAWrongConstantIsEjected` timed out once on a full machine. It took the first invalid dealing for a received one, but a reshare leaves out a dealing that misses the grace period, unread. Pausing the cheater during the reshare gave the same failure in two of two runs, with the state *excluded*. The test now repeats the reshare while that is the cheater's state. Any other state still requires the verdict.

Review, by a model that did not write it. The test was wrong, and the change is accepted. A dealer that is always excluded still fails it, by its timeout. It could hide a verdict that is only sometimes lost, but `TestCheatersCannotBreakAReshare` requires the first reshare's verdict in virtual time.

## The source of a rebuild beside another branch

`TestWithdrawnReplicaRefusesRecoveredStateOfAnotherBranch` failed whenever the withdrawn replica was the first, because the harness's rebuild verifies no root and copied the other branch from it. [A change of the handshake](bugs/empty-disks-let-old-machine-take-over.md) changed the first leader, and so that replica. The test now drops its rebuild responses. Its assertions are unchanged.

Review, by a model that did not write it. As strict. The dropped responses stand in for the real rebuild's check of the root, and the withdrawn replica still gets the copy that it must refuse.

## Dialing a lost machine

`TestRecoveryUsesConfiguredAddressesIfTheRecordedOnesFail` required a dial of the recorded address at any time during the recovery. Nodes now [dial that only if the configured one fails](addresses-after-a-recovery.md), so the test starts the restored replica alone and requires the dial then. It also requires that none follows the recovery.

Review, by a model that did not write it. **The product changed,** and the test is stricter.

## Other changes since df670008

The same model read the changed lines of existing tests, fixtures and `internal/testbed`, but not test files that only gained ten or more lines. No scenario file changed. These changes were not listed.

| test | change | verdict |
|---|---|---|
| `TestCoordinatorSumsNoBodyThatDiffersFromItsHeader` | Overwritten by another attack, at one version and curve, without the check that nobody is ejected | **Looser, and restored** as `TestCoordinatorSumsNoValidBodyUnderAnotherHeader` |
| The simulation's reshare clients | They stop after a restore | Accepted: their generation may be lost, and none was pending at a disaster before |
| The simulation's retirement before a disaster | It leaves a committee of honest operators | Accepted: a smaller pool is outside the fault model |
| `newDisasterSimulation` | No disk survives | Stricter: every action after the backup is lost |
| The cheating operator | It plans again if a restored ledger repeats a session ID | More cheats under the same rules |

## The audit's cheats after the last verdict

The testbed's audit [waits once for each cheater](bugs/audit-misses-late-verdict.md), also for one that it first sees in its final read. The wait and the rules are unchanged. `TestOnlyAVerificationOfKeysRefusesAnInvalidKeyOfTwoReplicas` and `TestDealerWhoseBodyNoHonestNodeHoldsDoesNotQualify` mark one assertion each as an expected failure. The reviewer wrote these changes and the tightenings above.

Review, by another model. As strict. An overdue cheater ends the waits, each read enters the history, and an error of any read stays a violation. Only the last listing's keys are verified, as before. A cheater that the final read first shows now has 20 s, where it had none. Both marked assertions fail on the same outcomes as before. The three narrowed exemptions excuse less, the restored test equals its original, and the bias tolerances are smaller.

## The summary of a refused bulk run

`TestVaultIsFoundAddressedReopenedAndClosed` expected the summary "1 of 1 vault is closed", which [no longer guesses a cause](bugs/suspended-creates-are-misreported.md). It now requires the line that names the closed vault, and the new summary.

Review, by a model that did not write it. Stricter: it still requires the failure and its cause, and now the line and the vault.

## The dialed address

`TestFallbackAddressServesOnlyWhileTheAddressFails` no longer checks `isFallback`, which `GetDialedAddress` no longer returns.

Review, by a model that did not write it. As strict: that result only compared the dialed address with `Peer.Address`, and the test still requires the exact address both times.

## A recovery that reaches two of three empty replicas

`TestRunningSurvivorsElectOneOfTwoRebuiltReplicas` became `TestThirdReplicaRebuildsBesideTwoRunningSurvivors`, which gives the recovery to all five replicas, because the [vote that it guarded](bugs/unused-log-replaces-committed-entries.md) could lose a commit.

Review, by a model that did not write it. **Looser, and restored** as an expected failure: with the original steps, four running replicas elect no leader. It then requires service once the fifth has the recovery.

## Ported scripts

A model that did not port them read the eleven ported reproductions beside their originals, and ran none.

| script | change | verdict |
|---|---|---|
| `better-backup-hides-lost-keys`, `known-2-resumed-session-related-key`, `operators-ignore-second-recovery`, `recreated-vault-gets-exported-key` | They run step 4 before a create | As strict |
| `late-holders-drop-pending-share`, `expired-recovery-serves-revoked-tenant` | Flags let step 3 accept few operators | As strict; the second also requires that the revocation causes the refusal |
| `known-3-archive-lag-second-key` | A refused create passes | As strict: it requires the suspension, and that the key is listed |
| `known-3-surviving-disk-drops-key` | It runs step 4, and reads the key | Stricter |
| `status-ready-while-operators-refuse` | It creates keys until one fails | Stricter |
| `manual-destroys-every-key-backup` | It takes the manual's added backup | As strict |
| `known-5-last-action-lost-unlisted` | A retirement that exits with status 3 may be lost | **Looser.** It shows only that a lost action was not acknowledged, and now requires the warning that a restore could undo it. The loss is a known issue with an expected-failure test |

Another model that did not port them read all fifteen after further changes, and ran none. Each had shown its bug at 36c4681. The verdicts above stand, and these are added:

| script | change | verdict |
|---|---|---|
| `fast-clock-disables-backup-check` | It runs step 4 | As strict |
| `revocation-confirmed-by-no-operator` | The revoked tenant tries step 4 | As strict; otherwise the suspension would hide a lost revocation. Like the original, it passes on any failed create |
| `shared-checkpoint-overwritten` | Step 4 uses another checkpoint file | Stricter: the divergence must cause the last refusal |
| `recovery-at-new-addresses-hangs` | A suspension counts as serving | As strict: only `sign` decides the result |
| `known-2-resumed-session-related-key` | It restarts the operators and coordinators, and step 3 has 9 s in place of 15 | As strict: the assertion is unchanged, and the restart lets members deal again |
| `recreated-vault-gets-exported-key` | One more lost signature at version 5 | As strict: it offsets the record of step 4. Like the original, it only logs whether the indices are equal |
| Shared code | Readiness accepts a suspension that is the first problem, and a script has 900 s in place of 600 | No assertion of a bug changed |

## A suspended administrator, repeated actions and a late enrollment

| test | change |
|---|---|
| `TestStatusAndCreatesNameTheSuspension` | It required status 0 for a [suspended administrator](bugs/suspended-administrator-sees-ready.md). It now requires 1, and 0 after the acceptance or for an administrator that is no tenant |
| `wait_for_readiness` of the scripts | It waited for that status 0. It now also accepts status 1 with the suspension, which only a completed recovery causes |
| `TestExitStatusMatchesTheLedger` | It required [a record for each run](bugs/repeated-action-adds-record.md) of `set-protocol-version` and `exempt-keys`, and now requires one in all. The selection runs in a cluster of version 3 |
| `TestCancellationVoidsAnEnrollmentInTransit` | The expected failure committed its enrollment past the API. The test now sends it through the API, where the [fix](bugs/late-enrollment-follows-cancel.md) is, with the token that the SDK sends |

Review, by a model that wrote none of them:

| test | verdict |
|---|---|
| `TestStatusAndCreatesNameTheSuspension` | **The product changed,** and the test is stricter: it requires the same text, and the exact status for both kinds of administrator |
| `wait_for_readiness` | **Looser, and repaired.** The suspension excused every other blocking problem, such as operators that refuse to sign. It must now be the first problem, and any other blocking one would precede it |
| `TestExitStatusMatchesTheLedger` | As strict. The pattern no longer names the version, but two records above version 3 can only select 4 and 5 |
| `TestCancellationVoidsAnEnrollmentInTransit` | **Looser, and restored** as the expected failure `TestCancellationVoidsAnEnrollmentWithoutAToken`. The original enrollment had no token, and such a one still follows a cancellation. With a token, the test is stricter |

## An old machine that two peers reach

`TestTwoPeersAtOnceDoNotAdmitRestartedOldMachine` was an expected failure. It now gives the machines [different IDs](machine-generations.md), and requires the old one to exit. Its original steps, with equal IDs, remain an expected failure as `TestTwoPeersDoNotAdmitOldMachineWithSameMachineID`. The script `lost-machines-stop-version-3` is unchanged, and must now succeed.

Review, by a model that did not write it. As strict. The script checked neither that the lost machines had connected nor that service continued. It now requires that one of them exits on a recovered replica's evidence, and that keys are issued afterwards.

## Objections in place of machine IDs

| test | change for [objections](machine-generations.md#objections) |
|---|---|
| `TestTwoEmptyDisksDoNotAdmitRestartedOldMachine` | Its empty replicas sent to the old machine even after that had exited, so it converged only if the replacement lost an election. It failed 6 of the seeds 0 to 9 before this change. After its unchanged assertion, it now delivers the messages for all links to both processes, and requires the old one to exit |
| `TestOldMachineThatStartsDuringReplacementExits` | It waited for a redrawn boot. It now requires the exit, already before the replacement has rejoined |
| `TestReplicaMovesBackWithEmptyOrOldDisk` | The old disk needs no other path |
| `TestTwoPeersDoNotAdmitOldMachineWithoutRelay` | The unchanged steps of `TestTwoPeersDoNotAdmitOldMachineWithSameMachineID` |
| The other users of `dialOldMachine` | A message for all links reaches both processes, as in the transport |
| `TestReplacedMachineCannotDropKeyOfItsReplacement` | It expects the new error text |

Review, by a model that wrote none of them:

| test | verdict |
|---|---|
| `TestTwoEmptyDisksDoNotAdmitRestartedOldMachine` | As strict: it still fails if empty disks count as challengers, and now also without objections. The original ending fails 6 of 10 seeds before the change and 5 after it, because its routing withholds the messages for all links from a dialed process |
| `TestOldMachineThatStartsDuringReplacementExits`, `TestReplicaMovesBackWithEmptyOrOldDisk` | Stricter. Both fail without objections |
| `TestTwoPeersDoNotAdmitOldMachineWithoutRelay`, `TestReplacedMachineCannotDropKeyOfItsReplacement` | As strict |
| `dialOldMachine` | **Looser, and repaired.** All four peers relayed to the old machine, although a test named one or two. Now only the named ones do |
| `TestTwoPeersAtOnceDoNotAdmitRestartedOldMachine` | **Looser, because the product changed.** Its original steps now stop the replacement, so it names one more peer that relays. Without a relay, it is the expected failure `TestTwoPeersDoNotAdmitOldMachineWithoutRelay`, and a known issue |
| `lost-machines-stop-version-3` | Stricter: it adds empty disks, and requires a connection and later keys |

## Keys that `recover --source` ignored

`TestOnlyALossThatNoRecoveryExplainsIsUnrecorded` expected no error for a key with ledger index 0, or for one at version 3. Without an earlier recovery, [both](bugs/fork-check-passes-with-loss.md) now [fail](bugs/old-recovery-reported-as-fork.md). The version 3 case remains as "unrecorded recovery", with the term of a recovery.

Review, by a model that did not write it. **The product changed,** and the test is stricter: both cases and a new one require an error, and the other three keep their results. The case with index 0 also stood for "an open session is no fork", which now rests on the replica's listing. `TestServingReplicaListsNoKeyOfAnOpenSession` requires that, and fails if a serving replica proves the offsets of its own sessions.

## The simulation's convergence after a disaster

It [also requires](bugs/simulation-converges-during-replay.md) that each honest member has replayed the restored ledger. The deadline and the other conditions are unchanged.

Review, by a model that did not write it. As strict. The new condition returns an error and skips no member, so every share is still verified, and a replay that misses the deadline is now a violation. With a replay that was altered to keep the lost share, seed 82 fails as before. The checker already waited for the replacement of a lost share with another ledger index. Meanwhile the operator checks that share against the commitments before it signs, reshares or confirms with it, and an export is checked or marked as unconfirmed.

## The rewritten authority file

`TestDamagedAuthorityFileStopsItsNodeOrIsWrittenAgain` [killed the node before the write](bugs/authority-file-test-kills-before-write.md). It now requires the same content while the node runs, within the unchanged timeout.

Review, by a model that did not write it. The content and the conditions on an exit are as strict, and a file that is never written fails at the timeout. **Looser in one point:** the file need not be written before the node's first answer, which the product does not ensure. An operator [confirms no change](bugs/unstored-authority-change-is-confirmed.md) before that write.

## A key without a ledger index

The case "key of an unknown session" of `TestOnlyALossThatNoRecoveryExplainsIsUnrecorded` required an error for a listing that [a healthy cluster also returns](bugs/source-reports-false-fork.md). As "key of an aborted session", it now requires none. The original assertion remains as the expected failure `TestKeyOfAnotherBranchWithoutLedgerIndexIsUnrecorded`.

Review, by a model that did not write it. **The product changed,** back to its earlier rule. The other cases are unchanged, and a new one requires the error for an issued key beside an aborted one.

## The setup of `old-release-machine-loses-key`

Before it kills the two stale replicas, it also waits until [no replica is fenced](bugs/ready-replica-is-still-fenced.md). Its faults are unchanged.

Its [bug](bugs/old-release-machine-loses-key.md) is fixed, so it is no longer an expected failure. It now requires the key within 60 s, where any result but "not found" within 10 s passed before.

Review, by a model that did not write it. Stricter. With the refusal of older builds removed, the script still loses the key, so the added wait does not hide the bug. It passes with the refusal.

## The simulation's check of qualified dealers

Two changes of `disqualification.go` each remove a false report:

- It [matches evidence and cheats with a key by the session's context](bugs/simulation-confuses-sessions-with-one-id.md), instead of its ID. The cheat in `TestCheckDetectsAQualifiedEquivocator` now names its context, and the adversary's tests require that in each event of their session.
- It [does not count a deposed leader](bugs/simulation-blames-deposed-leader.md) as the proposer, if another replica already led in a later term when the evidence arrived.

`TestSeedsOfFixedBugsKeepPromises` replaces the expected failure `TestSeedsOfKnownIssuesShowTheirViolations`, and adds seed 8410.

Review, by a model that did not write it. Both reports were false, as replays at eb18123 show. In seed 3626 the accuser was down during the first session with that ID, and no victim in the second. In seed 8410 the victim sent its evidence to the new leader and the runner, but none of its messages reached the three replicas with a quorum in the 257 ms until the issue. Its dealer does qualify, which is the [known issue](bugs/known-15-paused-victim.md) of a victim that is cut off for its window. The rule still covers every leader that can commit a proposal.

A victim that reaches the next leader does disqualify its dealer, also if its first evidence reached only the deposed one. The new `TestVictimThatComplainsToADeposedLeaderDisqualifies` requires that. Seed 8410 has another schedule since cfa35e08, and passes with the old rule too, so `TestCheckCountsOnlyTheLeaderOfTheLatestTerm` now tests the rule directly.

## `recover --source` on a serving referee

`TestOnlyALossThatNoRecoveryExplainsIsUnrecorded` required success for listings that [a fork can also cause](bugs/fork-procedure-skips-recovery.md). `TestOnlyARepetitionSucceedsOnAServingReferee` replaces it and the expected failure `TestKeyOfAnotherBranchWithoutLedgerIndexIsUnrecorded`. Every listing now fails unless the profile's own recovery has accepted it.

Review, by a model that did not write it. **The product changed,** and the test is stricter. Without a receipt, even an empty listing fails, and the former expected failure is a normal case. Removing any of the four conditions of `coversRequest` fails it.

## The simulation's check of draws

It [judges a draw by the records before it](bugs/simulation-reads-a-later-absence.md), instead of the registry at the end of its batch.

Review, by a model that did not write it. As strict. At cfa35e08 the old rule blames the draw at index 49 for the absence at index 50. `TestLyingLeaderCannotSkipAReturnedOperator` still sees a skipping draw. Seed 1008 has another schedule by now, and passes with the old rule too, so `TestAvailabilityIsReadFromTheRecordsBeforeAnIndex` checks every index around an absence and a return.

## The wait for an objection beside two peers

That wait is [no longer skipped](bugs/down-replica-lets-lost-machine-skip-objection.md). `TestOldMachineThatIsolatedWitnessesAdmitLosesNoCommand` required the skip, and has lost that one assertion.

`TestAcknowledgementOfEarlierBootIsDropped` and `TestInheritedFenceProvesNothingToLaggingWitnesses` examine a boot that peers have confirmed 100 ms and 500 ms after its start, so they depended on the skip. They now end the wait themselves, with `expireObjectionTimeout`. Their durations, seeds and assertions are unchanged.

Review, by a model that did not write it. **The product changed,** and the tests are as strict. The first fails if the wait never ends, the second if messages of an earlier boot are accepted, and the third if the local log bounds an inherited fence. Without `expireObjectionTimeout`, the leader counts the earlier boot's acknowledgement before it has confirmed the new boot, and the cluster still converges. No test of the package fails without the `senderBoot` check alone, and neither did the second before this change.

## An abandoned replacement

`TestAbandonedReplacementIsOnlyListedAndAnAbandonedRevocationIsReinstated` required [the omission of a confirmed link](bugs/unproven-replacement-is-omitted.md). `TestConfirmationOutranksAnAbandonedReplacement` has its assertions after the tenant's confirmation, for both backups, and also requires a signature.

Review, by a model that did not write it. **The product changed,** and the test is as strict after a confirmation. Omitting abandoned links fails the tests of `unproven_record_test.go`. Both new cases fail if the ledger accepts a lower sequence, and one if an abandoned revocation is omitted. The old scenario, without a confirmation, now activates the abandoned key from either backup. That is a known issue, whose expected failure covers only the first backup.

## An abandoned authority change

The expected failure in `TestAbandonedAuthorityChangeReadmitsNoAdministrator` required that the API server alone follows a conflicting ledger. The [fix](bugs/replica-follows-abandoned-change.md) is in the replica's state machine, which that test does not run. `TestRestoredReplicasFollowTheAuthorityOfMostOperators` and `TestReplicasFollowAReinstatedChangeThatNoOperatorHasAnnounced` have the assertion, after two recoveries.

Review, by a model that did not write it. As strict. No fix in the state machine could pass the old test, and its rule, to always follow the ledger, would let a backup of the abandoned branch readmit administrators. The new tests compare the digests of all five replicas. The first fails without the rule of the pool's majority, and the second without that of the committed change. The API's assertions are unchanged.

## The order of export grants

`TestReplacedChainGrantsExportsAfterARestart` required a chain that was never seen active [before the ledger's](bugs/superseded-enrollment-takes-first-grant.md). It now requires the same grants in the other order for that case.

Review, by a model that did not write it. **The product changed,** and the test is as strict. It fails with the old order, and without the pending chain's grant.

## The directory of a linked checkpoint file

`TestLinkedCheckpointFileStaysShared` required that it holds only the link. It now requires exactly that link and [the chain file's](bugs/earlier-cli-detaches-linked-chain.md), with their targets, and removes the latter before it writes a conflicting chain file.

Review, by reading, by a model that did not write the change. **The product changed.** A replaced link, or any regular file beside it, still fails the test.

## The signers of a simulated fork

The lying replica now [corrects its false signatures for all four followers](bugs/simulation-waits-for-an-uncertified-fork.md) when it forks, instead of the two victims. `runFork`, its timeouts and its checks are unchanged. `TestEarlierFalseSignatureDoesNotPreventAFork` replaces the expected failure `TestSimulationEndsAForkOfOneReplica`, and adds the second seed.

Review, by a model that did not write it. As strict. The old attack was incomplete, because `runFork` requires a proof, which needs two certified branches. With it, both seeds still fail with the original message. The new test also requires that the fork took place. The simulation no longer draws a fork of which one branch loses a signer in this way, but it never checked the end of one.

## Listings of a replica without peers

Such a replica now [refuses the listing](bugs/leaderless-replica-lists-issued-keys.md). `TestFollowerWithoutLeaderListsNoIssuedKey`, and the two cases of `TestReplicaWithALeaderRevealsNoOffsetOfARecordedSession` with an isolated follower, require that refusal instead of an empty list. Their checks of the offsets are unchanged. `TestListingIsIncompleteAfterAFailedReadBarrier` lets the two new message types through its partition, and keeps its assertions.

Review, by a model that did not write it. **The product changed,** and the tests are as strict: a refusal lists no issued key, and its reason is required. Both tests fail without the check of the peers' ledgers. A current replica without a leader must still list, so refusing always would fail too. The third test still fails its read barrier, since it requires the unconfirmed key.

## An operator that dials lost machines

The expected failure `TestLostMachinesDoNotStopAnOperatorThatDialsThem` had two branches but no recovery, which is a fork at which an operator must stop. The test of that name in `refereetest` runs [a real recovery](bugs/lost-machines-stop-operator.md), and also requires a later key.

Review, by a model that did not write it. The old test was wrong from version 4 on, and the new one fails in each case without the fix. **Looser in two points, and repaired.** The recovered ledger had no key of its own, which a further case now has. And at version 3, where no record names a recovery, the old scenario is real: `TestKnownIssueLostMachinesStopAnOperatorAtVersion3` is its expected failure.

## A returned link

The expected failures `TestHoldersSignForTheActiveKeyAfterAnAbandonedReplacement` and `TestAbandonedReplacementIsNotReinstatedIntoTheSameBackup` required that a replaced spending key stays active. The [fix](bugs/lost-link-blocks-confirmed-spending-key.md) completes the replacement instead. `TestOperatorsReturnALostLinkToTheServingLedger` requires that the active key signs, that the replaced one does not, and that a second recovery keeps the active key. `abandonRecords` now also drops the operators' link reports, so that its tests still depend on the second recovery.

Review, by a model that did not write it. **The product changed,** and the test is stricter. The old assertions were wrong, because a key that the recovery key has replaced must never sign again. All four cases fail if the leader records no returned link. Dropping the link reports gives the other tests their earlier conditions, and the time before a report is an expected failure.

## The reverted check for omitted records

The followers' check is [reverted](bugs/stalled-followers-reported-as-serving.md). `TestLeaderCannotOmitAReturnedRevocation` is again the expected failure from before 829ef800. `TestRepeatedRecoveryReinstatesAnOmittedRevocation` and `TestRecordThatOnlyFollowersReceiveIsReinstated` tested only that check, and are deleted with it. `TestFollowersWithoutOperatorsCompleteARecovery` keeps its case, gains one in which operators reach no follower, and also requires a new key.

Review, by a model that did not write it. **The product changed,** back to its earlier rule, so a leader can again omit a revocation, which is a known issue. The expected failure has its earlier assertions, and both deleted tests depended on the removed check. The kept test is stricter. With the check restored, its new case fails with one serving replica, and the expected failure no longer occurs.

## The final erasure of an abandoned epoch

The simulation's check of erasures [also accepts](bugs/simulation-rejects-final-erasure.md) an epoch that only a lost branch registered, once a recorded backup retires the last epoch of its removed operator and the final erasure is recorded. No branch with that epoch extends such a backup. `TestAbandonedEpochOfARemovedOperatorIsErasableOnlyAfterARecordedBackup` requires that the rule does not apply before the backup. With `NeedsBackup` forced to false after a recovery, the check reports the early erasure in that test.

Review, by a model that did not write it. The old report was false. The rule accepts one more case, for the same reason as its earlier one: no branch that extends the recorded backup can register that epoch. That follows from two ledger rules, which the check assumes: only a removed operator's current epoch retires, and a removed operator registers none. A test of the ledger fails without either. The new test fails if the ledger erases without a backup after a recovery, and if the check reads records beyond the backup.

## Exemptions without a retirement

`TestLostExemptionDoesNotApplyToAnotherKeyAtItsLedgerIndex`, `TestExemptionIsReinstatedIfTheBackupHoldsItsCheckpoint` and the `exempt-keys` case of `TestExitStatusMatchesTheLedger` exempted a current generation while nobody was retiring, which is [now refused](bugs/exemption-covers-nobody.md). Each first reshares its key, so that the exempt generation is superseded. Their assertions are unchanged.

Review, by a model that did not write it. **The product changed,** and the tests are as strict. The reshare also keeps the new refusal, which has the same error, from hiding the old one. The first test fails without the check of the exemption's root, and the first two if a recovery reinstates no exemption. The `exempt-keys` case was not mutated, and `TestLateSubmissionDoesNotWidenAnExemption` runs that command for a current generation.

## The time of a returned link

`requireReplacement` required a record time of 1 ms before the recovery, which [hid the link from the audit listing](bugs/returned-link-is-listed-as-missing.md). It now requires the new mark, an odd time, which `TestConfirmationOutranksALinkThatAnOperatorReturned` also uses. `TestReturnedLinkIsNotListedAsMissing` replaces the expected failure `TestKnownIssueReturnedLinkIsListedAsMissing`.

Review, by a model that did not write it. **The product changed,** and the tests are as strict. The old time was only a mark. With an even time, `requireReplacement` and the confirmation's test fail. The listing's test is stricter, since it also requires that the link is listed before its return, and it fails without `deleteRecordedLinks`.

## A confirmation after a repeated enrollment

`TestOnlyTheFirstConfirmationAfterARecoverySignsALink` expected no record from a confirmation that follows a recovery and an enrollment, which [let a lost link win](bugs/confirmation-after-reenrollment-signs-no-link.md). It now expects one record, and none from a second confirmation.

Review, by a model that did not write it. The old expectation was the bug, and the test is stricter. It fails if an enrollment counts as a link, and if every confirmation signs one.

## The hang timeout on two cores

`TestKeysSurviveReplacementOfWholePool` [exceeded the timeout](bugs/hang-timeout-ends-slow-test.md) that ends a hanging end-to-end test, on two cores. That timeout of 2 minutes is now multiplied by 8 over the core count, if that is below 8. No assertion, workload or seed has changed, and neither has the timeout on 8 or more cores.

Review, by reading, by a model that did not write the change. The old timeout was wrong for two cores. It has always been documented as ending only a hang, but this test adds a key every 200 ms until the pool is replaced and then checks each, so a slow machine gets more work. The assertions are as strict, and a hang still fails. **Looser in one point:** on four cores or fewer, every end-to-end test now tolerates a stall of over 2 minutes, as do the share audit and the waits for alerts. The division is an integer one, so five cores or more keep the old limit. The passing run of 145 s was not repeated.

## A grant for an x-only key

Holders [now accept](bugs/grant-accepts-x-only-key.md) a grant for the x-only form of a pinned key. `TestRefusalOfAnXOnlyGrantNamesTheFullKey` required their refusal, and the expected failure `TestGrantRefusesAnXOnlyKeyThatIsAnEd25519Key` that of the client. `TestXOnlyGrantExportsAPinnedKeyOnlyWithItsRecoveryKey` requires the export, and its refusal for another key, signer or chain. `TestGrantWithoutTheFirstByteIsRefusedForAnUnpinnedOrEd25519Key` keeps the first test's refusal for an unpinned key.

Review, by a model that did not write it. **The product changed.** The tests are as strict, except for the intended acceptance and the dropped hint. They caught five of six mutations of the guard, and the case for the sixth, a key of the other parity, was added.

## A forged retirement of an epoch that has become valid

The attack `commit-erasure` counted every accepted record as a success, also a `RetireEpoch` that [was valid at its index](bugs/simulation-reports-valid-erasure.md). It now excepts that record if `isEpochRetirable` finds a later epoch of the operator before it, and no open session or current generation that names the epoch. At b0e94159, seed 7698 passes with that, and still reports the attack if the ledger retires a current epoch, and if the ledger erases an epoch that is not the next retired one.

`TestKnownIssuesOfDisasterSeeds` is deleted, because its three seeds have other schedules since e5cdcfe9. What stays open has expected failures without a seed: `TestKnownIssueListingOmitsAKeyThatOnlyStoppedRetiredOperatorsHold` and `TestKnownIssueLiarAndLostDiskLeaveALostKeyWithTooFewShares`.

Review, by reading, by a model that did not write the change. The old check was wrong, and its exception is no wider than the ledger's rule. The new expected failures are deterministic, whereas the old one also passed without its bug. **Weaker in two points:** the second has no liar, and only subtracts one exported share, and no test reaches the exception now that seed 7698 has another schedule.

## Protocol version 6

A model that wrote none of the changes compared c5569bf2 with the first complete witnessed ledger, 47793c96, and then read the later changes to tests up to 14ee1a9c.

Of the 2,134 test, fuzz and example functions, 410 names were gone, 201 of them with the package `inventory`. Each was classified by its name, and read if a remaining mechanism could be behind it. The old and new text of all 273 tests and fixtures that had lost a line was read, as were the whole differences of the simulation, the adversaries and `.ci/run`, and each shell test beside its script. No scenario file and no vector of versions 1 to 4 had changed.

**The deletions had hidden [one regression and a wrong number](bugs/reset-keeps-lost-sharing.md).** Both showed when deleted tests were restored.

### Lost, and now restored

| promise that still holds | tests, now in |
|---|---|
| Operators return a replacement of a spending key that the last resort has lost, and holders refuse the replaced key meanwhile. The mechanism had only a test of a forged link | `restorer/returned_link_test.go` |
| Shares of lost reshares outlast replays, restarts and a retirement, and go at the next reshare | `restorer/lost_shares_test.go` |
| A secret whose registration is lost satisfies no rotation. The expected failure of an operator that learns of the rotation late now passes | `restorer/lost_epochs_test.go` |
| Restored replicas follow the confirmed authority change, not an abandoned one | `restorer/lost_authority_test.go` |
| A lost exemption applies to no other key. A suspension outlasts restarts. `status` names halted operators | `restorer/last_resort_test.go` |
| `referee recover` starts on no replica if one refuses, fails if they serve without it, and accepts only a repetition on a serving referee | `cli/referee_recover_test.go` |
| A tenant without a recovery key approves each new certificate, and exports with its spending key. `approve-certificate` had no test of the command, and the signing fixture always chose the recovery key | `compatibility/enrollment_test.go`, `signingservice/enrollment_test.go` |
| A replica that misses the selection catches up and leads | `compatibility/upgrade_test.go` |
| Only the enrollment in force counts as repeated, and only once it is certified | `apiserver/repeated_enrollment_test.go` |
| A power loss during a recovery keeps the surviving disk | `replication/rebuild_test.go` |
| Operators store a link whose pages arrive late | `signingservice/restore_test.go` |
| A recovery without signatures is refused for that reason. The test had accepted any refusal of the authorization | `TestOnlyCurrentAdministratorsReachTheRecoveryCheck` |

Another model then restored the fork's procedure, and the last resort's check of the latest recorded backup, which had gone from the product too.

The other deleted tests were renamed, became scripts, or went with their mechanism: listings of lost keys, reinstated records, pending and superseded shares, `--intact`, `choose-branch`, running versions 3 to 5, mixed releases, inferred bulk columns and copies of chain files.

### Changed, and as strict

| test | review |
|---|---|
| The scripts of `cmd/keyforge` | Every assertion of the shell tests is there, except those of version 3 above. A negated command now also fails on a crash |
| `TestClientDropsAReplacedReplicaAndRemembersIt` | It polls for a file that a probe's goroutine can be writing, and still needs no `Close`. Its other cause of failure was a bug, which has its own test |
| `TestSupersededChainGrantsNoExport`, `TestReplacedChainGrantsExportsAfterARestart` | The product changed. They pass the new flag only for an unconfirmed chain, and the first adds the refusal without it |
| `lost_activation_test.go`, `prefix_test.go` | Stricter: a specific refusal, and a wait for the whole ledger if a vault has no key. That a repair or a rejection needs no operator was reversed by design |
| `TestKeyCheckChallengesHoldersThatConnectDuringIt` | It waits for the key's certification before it cuts off the witnesses. The assertions are unchanged |
| `TestEvidenceThatIsLostWithTheLeaderDisqualifies` | It drops one more message. It still fails if a member accepts the first header again, which was tried |
| `TestResetKeepsALargerCheckpointThatIsSavedMeanwhile` | Its hook was a signature that the reset no longer makes. It asserts the race, and a saved size of at least the concurrent one |
| `TestRetirementWaitsUntilNoMarginDependsOnTheOperator`, `TestKeyOfVersion2KeepsItsMembersAndReplacesEarlierDepartures` | Only repair scans at version 2 are gone, which no leader runs. The ledger's rules are still checked |
| `TestEverySDKMethodHonorsTheCheckpoint` | The same calls and `AcceptLoss`, at one version |
| `TestStoredLedgersReplayToTheSameRootsAndRows` | No pinned digest has changed. The removed rows are first compared with the stored recovery data |
| The comparisons of `compatibility` | Cursors are ignored only after a recovery. The audit events of known kinds must equal the stored ones. `audit-shares` skips closed vaults, whose holders may have erased their shares |
| `TestResultThatFollowsAnEjectionNeedsNoSecondDispute`, `TestSlowSyncsDelayDisputedKeys` | Transcript receipts are gone. The first delays the result instead, and the second has both bounds at two syncs instead of four |
| `TestMutatedMessagesStopNoNode` | False roots from three peers are beyond the fault model, and must stop a replica. All other mutants keep their senders |
| The end-to-end tests that stop eleven or more holders | Twenty witnesses acknowledge nothing, so they enlarge the pool first and require confirmed actions, or assert the shortage. The test of ten members killed after the draw now also requires that no session aborts |
| `TestAdaptedCommandsWorkDuringTheEnrollmentDelay` | `TestCommandsWorkWhileTheFirstRecoveryKeyIsPending` has each of its assertions, on the stored cluster of version 3 |
| `TestFalseBackupBeyondTheCoverageLeavesOnlyTheExport`, `TestLastResortFromBeforeARotationKeepsKeysUsable`, `TestRowsOfEarlierReleasesStayUntilTheCertifiedSelection`, `TestRestoreRefusesTooFewStoresAndTheLastResortSuspendsTenants` | Their last changes follow the product. Each adds an assertion, and drops none |
| The simulation's check of an abandoned epoch's erasure | It now also excuses an epoch that no branch has registered, and still requires a recorded backup with a later one |
| 14 expected failures that became tests of limits or of version 4's replay | Each asserts what its expected failure observed. **That reclassifies them, and fixes none** |
| The simulation | No rule is looser for a fault that it injected before, except the first two rows of the next table. A recovery without loss must now hold every output. Reads of a lost machine that has not restarted, a new fault, may be stale |

### Weaker, and not restored

| what | why |
|---|---|
| The simulation rescues only lost keys that a converged cluster has held for 6 s, not each acknowledged one, and excuses a key that the lost branch has reshared since. `TestLastResortKeepsTheSharesOfLostRecords`, `TestRecoveryAbortsTheOpenSessionsOfTheBackup` and `TestRestoreRefusesTooFewStoresAndTheLastResortSuspendsTenants` wait for the shares or omit that check | **The product promises less after the last resort,** because pending and superseded shares are gone, and with them [an earlier fix](promise-check.md#what-the-runs-found). The manual's limit now also names a key that was just reshared |
| After a recovery, the simulation's replicas may differ in released recovery data | Segments and archives do not hold it. The rule had ignored those tables, and now requires that replicas agree on each row that both have. 30 disaster seeds pass it |
| An authority change is acknowledged although no node could write it to its file | The witnesses hold it. That matters only if the operators cannot write those files before a last resort |
| The simulation gives no running cluster a replica's disk from before a recovery | Such a disk can hold abandoned entries, and the replica then asks for an empty directory. It signs no authority change while a restored ledger lacks one, either |
| No test forks the ledger on real processes | `TestForkProcedureContinuesTheNamedSource` does so in virtual time |
| `TestDecryptionOfALostReshareYieldsNoRecordedShare` no longer requires the lost share | A reset drops a share that is still being decrypted. Refusing the reset could keep an operator with a backlog halted for hours, for one share of 31. The manual now says to wait |
| A list without a header whose title is shaped like its IDs still gives that title a key, and shifted rows still pass with `--ignore-columns` | Their expected failures were replaced by other inputs, which are refused. The first is now asserted as documented behavior. `--dry-run` no longer refuses a row `Total,12` under `public_key`; the real run does |
| The simulation no longer selects a protocol version under faults, and `TestExitStatusMatchesTheLedger` no longer loses the response of that selection or of `approve-certificate` | A new cluster starts at version 6. The upgrade has only tests without random faults |
| The seeds of `known_seeds_test.go` | The port changed the random draws, so they are ordinary seeds now. `TestEarlierFalseSignatureDoesNotPreventAFork` has also lost its check, since no operator can detect a fork that is never certified |
| The hang timeout of an end-to-end test is 5 min 20 s on many cores, and was 2 min | A cluster's slot has three cores. No latency limit depends on it |

### Three later changes

Reviewed by a model that did not write them, by reading.

| test | finding |
|---|---|
| `TestSelectionWaitsForItsConditionsAndForceForAnArchiveAndAQuorumOfWitnesses` | Stricter. It keeps each earlier assertion, and adds two refusals of a forced selection: without an archive, and after its report has expired |
| `TestDataDirectoriesOfFormat1StayUsable` | It runs an archive and forces the selection, and drops no assertion. The tests of `compatibility` select without `--force`, except for the cluster of version 2 |
| `TestProfileWithoutACheckpointFileHasTheLatestChainInEveryDirectory` | It drops the check that no file appears beside the profile, because an enrollment now [writes one](bugs/ephemeral-home-loses-chain.md). `TestEnrollmentReachesAProfileWithAnotherHomeDirectory` keeps that check for opening a profile before an enrollment |

### The admission controller

Not yet reviewed by a model that did not write them.

| test | change |
|---|---|
| `TestStalledSessionsAreBounded` | It required more than 32 open sessions and at most 128, because permits expired. It now requires exactly 32 |
| `TestStalledWorkLowersTheLimitAndBlocksNothingForGood` | Replaced by `TestOverdueWorkOfACongestedClusterKeepsItsCapacityAndLowersTheLimit` and `TestOverdueWorkOfAnIdleClusterBlocksOnlyItsOwnFlow` |
| `TestQueuesAreShortOnlyWhileASmallFlowGainsFromThat` | Queues are always short: `TestSmallTenantIsServedFromItsFirstRequestDuringAnOverload` |
| `TestLimitConvergesToPeakRateWithBoundedLatency`, `TestBottleneckThatTheLoadSignalMissesHasABoundedQueue` | The same bounds for a steady state, on a model with noisy and late reports, and with more workloads |
| `TestAbandonedRequestsLeaveTheQueueWithoutAStart` | It counted requests at an instant at which an opening is now in flight. It requires the same counts within 25 ms |
| The limiter's tests of pauses, reservations and speculation | Deleted with those mechanisms |

### Repair

[Model-reviewed](pruning-review.md#replaced-tests).

| test | change |
|---|---|
| `TestConsecutiveRetirementsReshareAKeyOnce`, `TestRetirementsReshareAKeyOnceAcrossAChangeOfLeader`, `TestKnownIssueInterruptedRetirementsReshareAKeyTwice` | They submitted one record per operator, as `admin retire` did. `TestJointRetirementResharesAKeyOnce` requires the same generation for the one record that it now submits. Separate commands can reshare a key once each |
| `TestOnlyUrgentRepairsCompeteWithClients` | The limit of four is gone: `TestBackgroundWorkFillsOnlyTheCapacityThatClientsLeave` and `TestOnlyKeysWithFewHoldersMayDelayClients` |
| `TestExitStatusesSayWhetherARevocationOrAnArchiveSurvivesADisaster` | `admin retire` with two names is now one change, so the test submits a proposal with the same two changes as before |
| `TestRepairRanksKeysByLiveHolders` | It compared a truncated list of 4,196 keys. It now compares the whole order of 300, with pages and queues of 8 |

### The archive's check

Reviewed [below](#four-last-changes).

| test | change |
|---|---|
| `TestCheckReadsNewPagesAndABoundedPartOfTheOthers` | It accepted a missing object until the second check. It now requires the first, and a changed byte tests the cyclic reading. The bound on reads no longer covers a check that finds a missing or truncated object, which reads up to it |

### Four last changes

Reviewed by a model that did not write them.

| test | judgment |
|---|---|
| `TestCheckReadsNewPagesAndABoundedPartOfTheOthers` | The old test was wrong to accept a gap for one check. **Weaker without need:** the bound on reads was off for five cases, and only one exceeds it. Four got it again, and that one 41 pages. **Those bounds never held against a real server,** where three cases read 32 to 51 pages, because a scan opens 32 files ahead. Allowing those 32 left page 40 without an effective bound: see [below](#checks-that-changed-after-they-fired) |
| `TestThreeSitesCauseNoDispute` | The fixture is right, since the daemons pass the kernel's round trips. **Weaker without need:** the second test, without those, had lost the expected failure, although 36 of its 40 sessions still need bodies or justifications. That and its known issue are back |
| The simulation's check of a removed administrator (15aa5044), by reading | The old check was wrong: lost machines cannot know of a later removal, and the API releases that response only after a certification. The exception needs a ledger without the latest recovery, and still fails if that ledger is certified. |
| `TestReshareToLaterOperatorsKeepsAnAttestedLink` | Stricter in its result: no nonce instead of no signature, two successive pools, and a control signature. It fails with `skip_link_transfer`. Its replicas had withheld only links, where the expected failure's withheld every record. They now do that to the second pool |

### Checks that changed after they fired

Reviewed by a model that wrote none of them.

| check | judgment |
|---|---|
| `TestCheckReadsNewPagesAndABoundedPartOfTheOthers` (324f5ae0) | The 32 prefetched files are real, but **one bound exceeded the archive's size,** and the others were one too high. The archive is now larger than every bound, which the test asserts. A missing first page allows no read. A whole cycle without damage, which was the test's purpose and had no case, must stay within 20 reads per check and take one check per 16 pages |
| The simulation's check of a removed administrator (15aa5044) | Not relaxed: no client can see that commit, and a response would also conflict with the recovery's record. `TestCheckAllowsALostMachineToCommitAnActionWithoutAResponse` fails under the old rule. `TestCheckDetectsALostMachineThatRespondsToARemovedAdministrator` rolls every witness back to before the fence, and fails if the new branch ignores the response |
| `L3/early-erasure` for an epoch that was never registered (8c342473) | Not relaxed: no share uses such an epoch, and a backup with a later registration means that no restore can register it. `checking/test_examples.py` has the allowed case, and six that must be reported, among them a registered epoch |
| `C7/unjustified-refusal` for administrators | **Could not fire** for a repeated command: any refusal counted as finding its own change, and the load then assumed that change. The ledger must now hold the record |

### From 324f5ae0 to da279573

Reviewed by a model that wrote none of them. No scenario, limit or seed has changed.

| test | judgment |
|---|---|
| `TestHolderThatMissedAPrunedRemovalStillErasesItsShare` | As strict. An outage alone no longer lets the generation be pruned, so the holder reports a false index. The assertions and timing are the same |
| `TestLateHeaderOfAPrunedGenerationIsSettled`, `TestEvidenceFromAPrunedGenerationConvicts` | As strict. Both still require the prune before the member returns. Their fixture waits longer before the backup, because the members' checks take up to 10 s |
| `TestPrunedClusterKeepsEveryKeyWithoutItsArchive` | As strict. The holder still returns on a disk that has missed nine generations, and every assertion remains |
| `TestKnownIssueMemberThatMissesAPrunedOutcomeConvictsNobody` | It was wrong: it dropped the second header too. `TestMemberThatWasCutOffConvictsInASupersededGeneration` requires exactly one verdict, against the dealer, and then the prune |
| `TestKnownIssueOneReplicaRepeatsAnAdmissionOfVersion3` | Its replacement compares the exact list of required keys, after a restart. Stricter |
| `TestPlaintextArchiveStopsOnceTwoReplicasReportASecret` | Deleted with its behavior: a directory no longer becomes encrypted by itself. `TestDirectoryKeepsTheEncryptionOfItsLastFile` and `backup-encryption.txtar` test the new rule. The promise check now passes `--encrypt`, so D1 is as strict |
| `TestOneReplicaCannotAttractTheLead` | As strict: the demand is within 1,024 of its maximum of 2^32 − 1 |
| Other tests of replication (7d6aa40d) | Only names changed |
| `TestEachAlertFiresUnderItsFaultAndClears` | The old faults no longer cause two alerts. The same alerts must fire and clear |
| `TestCheckReadsNewPagesAndABoundedPartOfTheOthers`, `TestCreatesBesideManyResharesWaitForNoBatchOrSegment` | Stricter |
| The simulation's faithful coordinator (dd475c24) | The old run required a signature without any honest coordinator, which the product does not promise. Only the first of two cheating coordinators, and only its ECDSA results, are exempt from mutation |
| `TestEachMutantFailsItsTest` (677c2ec5) | Deleted. Each of its twelve mutants must now fail a seed, two of them in a narrower form. The deterministic tests remain, but no longer run against mutants |
| `checkRepeatedWitnessing` (97404302) | A new rule, narrowed to terms above 0 because it preceded another violation on a mutant. The product had not failed it, and the check of lost outputs covers term 0 |
| `TestKnownIssueAnswersJustInTimeDelayAnECDSASignature` | The faulty signers follow the current timeout, not the shortest. Stricter |
| The promise check's archive (c707ce1f) | Its reader accepts plaintext files, but D1 fails for any page in one after the upgrade. As strict |
| `TestOpenFilesDoNotGrowWithTheStore` | The same bound, under a descriptor limit of 1,024. From 16,384 the product keeps more files open by design, and the descriptor budget reserves them |
| The mutant "follower signs segments before the check of an election" (79e0b1ab) | It expects an earlier violation, of a new check. No rule was removed |
| `TestManualLinksResolve` | It resolves anchors in the journal instead of refusing them, and checks more links |
| The simulation's check of a suspended tenant's signatures ([e20a0f75](bugs/simulation-rejects-an-earlier-run.md)), by reading | **Weaker, and [since replaced](#from-da279573-to-8bb6da64).** The old rule was wrong, since it bound holders before they could know of the last resort. The exemption also covers holders that do know, as in the seed that failed, and the manual's promise is narrower too. It gives a coordinator no signature that it could not have obtained earlier: the request must be in the restored ledger, and a revoked spending key is still reported |

### From da279573 to 8bb6da64

Reviewed by a model that wrote none of them. `TestPreparedCredentialsChangeNoVerdict` was deleted with its function, and no other test changed. That model also read 30a66c1e, 48a78510, 0b437dae, ab8acd8c and 0ef81d5c, and found [one bug](bugs/lost-checks-allow-pruning.md). It then made these changes, which [another model has reviewed](#62bdc8ba-and-256baa1a):

| test | change |
|---|---|
| The simulation's check of a suspended tenant's signatures, and its `TestOnlyARunThatWasLastAssignedBeforeTheLossIsExempt` | Stricter: it [exempts only a holder](bugs/simulation-rejects-an-earlier-run.md) that the last resort has not reached. The test is now `TestOnlyAnEarlierRunOfAHolderWithoutTheLastResortIsExempt` |
| The forged requests of `signingservice` (`certifyGrant`) | They had index 0 and time 0, for which a holder now refuses any request after a last resort. They have a high index and the current time, so that holders still judge the grant |

### 62bdc8ba and 256baa1a

Reviewed by reading, by a model that wrote none of them. It found no lost data, no wrong answer and no reuse of a nonce. No scenario, limit or seed has changed.

| change | verdict |
|---|---|
| The simulation's check of a suspended tenant's signatures | Stricter: each exempt signature was exempt before. It asks the holder itself whether the last resort has arrived, so it would excuse one that ignores both messages. `TestHoldersEndAndRefuseEarlierRunsOnceTheyKnowOfTheLastResort` covers that |
| `certifyGrant` | As strict. `requireOnlyTenantSigns` still has a control case that must sign with the same index and time |
| Holders discard their runs | Accepted. It is the path of an eviction, which erases the nonce. A pending lookup or ECDSA answer then sends nothing, and a new run draws new randomness |
| Holders stop at the fence | Accepted. It needs a quorum of the current administrators, so nobody can forge it, and a repetition has no effect. Each replica repeats the certified record at every connection and every 10 s, which ends the stop |
| Holders compare times | Accepted. A leader that postdates the last resort blocks only requests that are in flight at that time. One that backdates it lets a lost request sign until its authorization expires, which is a stated power of a compromised replica. A holder with a slow clock does so too, which the manual now says |
| The referee refuses earlier request IDs | Accepted. Only a query has changed, so stored ledgers replay as before. The promise check repeated no ID across a last resort, and now does (D13) |
| The leader forgets checked indices | Accepted, with the gap below |

Two gaps remain. Neither was reproduced:

- **An unused last resort.** The dry run of `referee recover` sends the signed action to every replica. A compromised one could already stop the witnesses with it, until the next recovery. It can now also stop only signatures, by sending it to the operators that are no witnesses, and only their logs show that. The manual now states this limit.
- **A checked index of the lost ledger** still counts if it is below the size of the new ledger, and reaches the leader after the commit, before the operator has the certified record. A replica sends that record before its announcement, so an operator that returns later is affected only while no replica has proved the record since its start. The leader could then prune a disputed generation that this operator has not checked. No key depends on such an entry. Closing the gap needs the recovery's term in each heartbeat.

## With protocol version 7

Models that had not written the changes read the tests that the fixes changed. They found these weaker than the fixed behavior allows, and they are not restored yet:

- `TestLostMachinesDoNotStopReplicasThatAwaitTheirRecovery` omits a surviving disk beside its own clone, which [still exits](bugs/old-machine-displaces-its-replacement.md#what-remains).
- The ported scripts for the witness set exercise the pause of losses, and not the filling of the set.

Nobody reviewed `witnessmodel/start_test.go`, or the tests that the last fixes of the upgrade and the key file changed.

### Restarts and replaced machines

`TestStoreWithUnsyncedChecksumOpensAfterACrashAtAnyOperation` is restored, and now alternates between the two releases' syncs. These changes have no second reviewer yet:

| test | change |
|---|---|
| `TestFourReplicasServeAfterAllFiveHaveStopped` | The expected failure again, unchanged, because [its fix was undone](rejoin-without-all-replicas.md#why-it-was-undone). The tests of that fix, and its outage in the simulation, are deleted |
| `TestPartitionOfReplacementDoesNotAdmitOldMachine`, `TestTwoPeersDoNotAdmitOldMachineWithoutRelay` | They expected that the old machine is never admitted, which [no rule can ensure](machine-generations.md#what-no-rule-can-prevent). With the same steps, `TestReplacementBesideTwoOldDisksNeedsANewBootAfterItsPartition` and `TestReplacementReturnsAfterTwoPeersHaveAdmittedOldMachine` require a new boot of the replacement, and that it displaces the old machine. Beside two old disks, it must then keep every acknowledged command for the recovery |
| `TestOnePeerAtATimeDoesNotAdmitRestartedOldMachine` | Its last step expects a new boot of the replacement instead of its exit |
| `TestReplicaMovesBackWithEmptyOrOldDisk`, `TestOldMachineWithAnyDiskYieldsOnlyToLiveReplacement` | They required that an old disk keeps its returning replacement out, which was [the bug](bugs/old-machine-displaces-its-replacement.md). A first change dropped that step, or emptied the disk. They now keep the old disk, and require that its process exits beside the later one, and stays out |
| `TestProcessThatOnlyTwoPeersStillAddressExits` | Now `…StartsAgain`. `TestReplacedProcessThatTwoPeersStillAddressExits` keeps the exit beside a replacement |
| `TestRunningSurvivorsElectOneOfTwoRebuiltReplicas` | No longer an expected failure. Its last step, the repetition, has moved to the expected failure with an unapplied entry |
| `TestPeerCannotForgeOrReplayObjection` | Also forges the disk number |
| `TestRestoreFromTheReplicasDisksRepairsAnInvalidSessionRow` | It damages both rows of the session, because the disk now loads with one |

### Unused dealings and erasures

| test | change |
|---|---|
| `TestMemberThatNeverRespondsFillsOnlyItsOwnQueue` | It required that a full queue drops dealings, which was [the bug](bugs/full-audit-queue-hides-a-cheat.md). It now requires all 520 audits, no drop, and the notice. Its bound on copies follows the stored dealings, from 515 to 520 |
| `TestKnownIssueFullAuditQueueHidesTheCheatOfALaterSession`, `TestKnownIssueResetAfterAForkKeepsPrunedShares` | Ordinary tests now, each with a further case |
| `TestKnownIssueErasureNeedsLinksToTheLeader` | Its operator's case is `TestOperatorErasesWithoutALinkToTheLeader` |

### Refused links

| test | change |
|---|---|
| `TestCallThatOverlapsAResetIsSavedWithoutTheReferee` | Its hook also holds a [hedged copy](bugs/hedged-read-outruns-a-test-hook.md) of the read. The assertions are unchanged |
| `TestOfflineMachineWithoutBindingsSignsUntilTheTenantHasOne` | Its last step runs without witnesses, where the SDK itself must refuse. `TestReplacementFailsIfTheLeaderOmitsItsBinding` keeps the ledger's refusal |

## Reviews of the later changes

Models that had not written them read the tests that the later fixes changed. They found these weaker, and they are not restored:

- The simulation's `hasForkedTime` exempts a replica for any new entry with a forked command's time, whatever its body. That applies only to a fork before a recovery.
- `discardIfPruned` also excuses a dealing that was stored in time, and pruned before it was sent. `discardReceivedCheats` excuses every disk loss of a holder, so the simulation does not check the copies.
- In `TestReturnedLinkVoidsTheApprovalOfAnUnlistedApprover`, `IsReturned` no longer decides the result. The tests' links are bound by default, so they cover less of `checkLinkDate`. The test of a false link 0 no longer checks that the SDK fails.
- `TestBranchSwitchContinuesAfterARestartAndDropsNoShare` no longer checks the deletion of a copy that is derived again.
- The fixture's `WaitForVerdict` calls `RunBlocking` itself, so it does not show that the real backend does.

Nobody has reviewed the three restored tests of replaced machines, the comparison of keys in `received_cheats.go`, or the promise check's `two_replicas_lost`.

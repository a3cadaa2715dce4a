# Mutation testing of guards

## Problem

At bc3c82c, eleven checks could be disabled together while every in-process test passed. They included the SDK's verification of a key record, the administrator check of a backup, and the signature of an acknowledgement. Tests with honest nodes cannot notice a missing check.

## Method

A tool outside the repository rewrites the source through `go test -overlay`. It wraps each guard in a call that logs when the guard rejects, and that forces it to accept if an environment variable holds its number. One build thus serves all mutants. Each test runs once alone to find the guards that reject in it. Each mutant then runs against only those tests, cheapest first. A whole run took 2 to 2.5 minutes on 6 cores.

A guard is one operand of a condition, one returned or joined error, or one signature in a batch. The tool selects them by name: calls such as `Verify*`, `Authorize*` and `require*`, and comparisons of senders, roles, owners, digests, roots and quorums. Files for signing, spending, status and metrics were excluded, as were `replication` and the cryptographic primitives.

## Counts

Measured at befc069, with one later test. "Before" is the same tree without the 83 tests of this work, of which the first 82 took 3.4 s of one core. They are in the files `forgery_test.go`, `forged_*_test.go`, `permission_test.go` and `proof_size_test.go`.

| package | mutants | survivors before | after |
|---|---|---|---|
| protocol | 156 | 51 | 3 |
| ledger | 94 | 14 | 3 |
| referee | 63 | 33 | 20 |
| operator | 55 | 22 | 6 |
| dkg | 48 | 31 | 12 |
| verify | 33 | 4 | 0 |
| apiserver | 32 | 7 | 6 |
| client | 29 | 16 | 1 |
| validity | 22 | 4 | 0 |
| identity | 9 | 5 | 3 |
| record, transport, administration, leaderlink | 15 | 0 | 0 |
| total | 556 | 187 | 54 |

Each of the eleven now fails a test. Other checks that had no test:

- a TLS client's verification of the server's chain;
- that the joint constant term is the sum of the dealers' constant terms;
- the proofs of possession and the receipts' signatures of a disputed record;
- the draw proof of a reshare at version 3, and the cluster ID of evidence;
- the fork check before an erasure or a share's deletion;
- the verification of a restored backup (mutated at 3a9a9df; the tool does not select its later form).

No test found a wrong guard. One was redundant and is deleted: the checker compared a key's committee size twice.

## Remaining survivors

| count | reason | functions |
|---|---|---|
| 22 | No guard, though the name matched: a choice of route, timing, log line, metric or batch | `followLeader`, `AddRow`, `IsGenesisSigned`, `authenticateJustifications`, `getServerCertificate`, `handleRegistration`, `refuseBatch`, `assembleCheckpoints` (2), `handleEpochRegistration`, `sampleKeys`, `handleLinkChange`, `summarizePool`, `handleEvidence`, `chooseEarlyVerifier`, `recordAnswer`, `finishPhase`, `newDraft`, `qualifyDealers` (2), `closeIfDecided`, `collectDealings` |
| 14 | Another check decides; this one saves work or improves the error | `newPinnedConfig` (2), `matchesOutcome` (curve), `runReshare`, `SearchVault`, `readVaultByPublicKey` (2), `Runner.HandleMessage` (sender of a signed dealing), `checkResponses`, `checkAdmission` (3 callers), `checkDealers`, `startSession` |
| 8 | Limits or attributes work; no test measures that | `auditDealings`, `openCoordinatedSession`, `classifyMessage`, `ProposeVerdict`, `recordFork`, `queueJustification`, `getAccountName`, `StartRunner` (a follower's announcement would make it resend results) |
| 6 | Handles a race or a timeout that no in-process test produces | `storeRecovery`, `createKey`, `transferOwnLeadership`, `startRepair`, `openSessions`, the verification collector's `handleResponse` |
| 4 | Needs a storage error, a faulty computation or a negligible probability | `prepareEnroll`, `scanOutdated`, `createJustification` (a dealer's check of its own proof), `completeShare` |

For 13 of them, the run stopped after 12 s of the tests that reach them.

## What failed

- The first selection, of 412 guards, missed returned errors, batched signatures and sender checks in positive form. Reading the unselected lines found those. Selection by name can still miss a guard. It does not mutate a quorum constant, the fields of a digest, or the role with which a handler is registered.
- Two new tests passed without their guard. Each sent a collector one replica's invalid signatures, and the collector reached its quorum anyway. They now pair every honest message with a forged one. A third such test, for `StartRunner`, was dropped.
- Only `TestMutatedMessagesStopNoNode` detected several mutants, and which ones changed between commits. Those that the runs attributed to it now have a direct test.
- A later check can hide an earlier one. Once the checker required certified checkpoints by default, no test noticed that the signature check of an uncertified ledger was disabled.
- 67 mutants fail a test by a panic and 7 by a timeout. For a call that returns a value and an error, a panic shows only that a test reaches the rejection. The checks inside that call are mutants of their own.

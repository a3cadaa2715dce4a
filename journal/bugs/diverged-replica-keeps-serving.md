# A replica with a diverged ledger kept serving

## Found by

Models that forked the ledger in three ways: a replaced machine, a damaged log file, and a missed upgrade.

## Symptom

The diverged replica stayed ready, denied issued keys, and could lead. While a leader was on the shorter branch, `status` listed no problem.

## Cause

Different roots only produced a line in `status`, and only for a size that both replicas had signed. A peer that had already signed a size did not answer another signature of it.

## Fix

Each replica compares every signature that a peer sends with its own root for that size, and answers the first conflict with its own signature. It signs its ledger once after each start, and again each second while it stays behind two peers, because a shorter branch may never reach their sizes.

With three conflicting peers, it leaves Raft until it completes a lossy recovery. It still answers polls and serves its log, which may hold the only copy of a commit, but confirms no state for a transfer. A conflict counts only if the peer has signed it and sent it itself, has not disconnected since, and has applied the latest recovery. Certified checkpoints never count, because an abandoned branch stays certified.

The first version trusted the link without verifying the signature, and `TestMutatedMessagesStopNoNode` then withdrew every replica.

The withdrawal [is stored](withdrawn-replica-serves-after-restart.md), and the peers repeat their signatures on each new link. A newly diverged replica can answer for a round trip, or a second on a shorter branch, before it has the evidence. With only two peers running, it never has it.

## Test

`TestDivergedLeaderOnShorterBranchWithdraws`, `TestIdleClusterDetectsDivergenceAfterRestart` and `TestRecoveryContinuesTheBranchOfWithdrawnReplicas` fail without the fix. `TestTwoPeersCannotMakeAReplicaWithdraw`, `TestPeersOfAnAbandonedBranchCauseNoWithdrawal` and `TestWithdrawnReplicasConfirmNoState` cover the limits.

`TestStatusNamesAReplicaThatSignsAnotherLedger` now signs its false root. The additional messages changed the schedule of `TestLyingLeaderCannotDeleteEvidence`, so that its attack no longer occurred with seed 0, but did with seeds 1 to 7. It still checks seed 0, and continues until the attack has occurred.

## Cost

No format changes. A compromised leader that forks the ledger can also make the honest replicas of either branch withdraw, by signing the other one. Speed was not measured.

# `recover --intact` refuses intact disks after an earlier recovery, if a replica runs 36c4681

## Found by

A model that tested the operator's tools with real processes.

## Symptom

An earlier recovery had lost keys beyond the ledger's size, so the command needed `--accept-loss`. With it, the command either still reported lost writes and advised `--from-backup`, or started on the upgraded replicas only.

## Cause

A listing of 36c4681 names no earlier recovery. That release also refuses [the signed override](recovery-overrides-are-unsigned.md), and cannot validate a request in advance.

## Fix

Partial. With `--accept-loss`, the command first refuses a replica of an earlier release, and names the two ways on: upgrade it, or use that release's command.

**Open:** the command cannot end that outage itself. Omitting the override beside such a replica would again let one administrator skip the check that a quorum has signed for.

## Test

`TestIntactRecoveryWithAcceptLossNamesAReplicaOfTheEarlierRelease` fails without the fix. `TestKnownIssueEarlierReleaseRefusesIntactRecoveryWithAcceptLoss` is an expected failure, and requires that the earlier command works.

## Cost

With `--accept-loss`, one request per named replica.

# Rotations bypassed their limit below the margin

## Found by

A model that tested the lifecycle of operators on real processes.

## Symptom

With 25 live holders and no replacement, each rotation of one operator reshared all its keys, although the limit allows that once in 90 days.

## Cause

The scan for keys below the margin took any change of the committee for a repair, including the new epoch of a live holder.

## Fix

A live holder's new epoch is left to the scan for rotations, which applies the limit.

A lost holder's new epoch does restore a share, so it still counts. A faulty operator could use that by failing possession checks, rotating, and failing again: a test showed one reshare per rotation. Such a reshare now waits until the previous generation is a day old. The age of the current one was rejected as the measure, because one recent reshare would then delay an honest repair.

## Test

`TestRotationsBelowTheMarginKeepTheLimitPerKey` and `TestLostHolderCausesFewResharesADay` in `internal/replica/referee`. Both fail without the fix.

## Cost

In a pool without replacements, a key that was reshared twice within a day waits up to a day for the share of a lost holder that has rotated.

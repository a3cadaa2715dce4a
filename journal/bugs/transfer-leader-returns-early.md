# `transfer-leader` returned before its target led

## Found by

A model that tested the administrators' tools, as a lead. Another reproduced it.

## Symptom

After 2 of 50 transfers on real processes, the target's own status named no leader yet.

## Cause

The old leader responded once it received a message of the new term. The target leads only once it has applied that term's first entry.

## Fix

The old leader also waits for a read barrier, which the new leader answers. It ignores a failure of the barrier, because the election is over and its own disk may be the reason for the transfer.

## Test

`TestTransferWaitsForTheFirstCommitOfItsTarget` in `internal/replica/apiserver` fails without the fix. None of 600 transfers on real processes then showed the symptom.

## Cost

One read barrier per transfer.

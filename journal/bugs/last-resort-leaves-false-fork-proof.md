# Operators kept a false proof of a fork after a last resort

## Found by

A model that tested recoveries, with the script of the same name.

## Symptom

After an ordinary last resort, some operators logged that the ledger had forked. `operator status --json` listed the proof, also after a reset.

## Cause

A replica builds the announcement of the last resort and its outcome batches concurrently. An operator that received a batch first saw two certified checkpoints that conflict, and knew no reason.

## Fix

A replica sends the proof of the last resort before the first batch of each stream or audit, from that batch's own checkpoint. An operator that has halted for a loss records no fork.

Withholding batches until the announcement has left was rejected: that needs the whole ledger to be certified, and would stop the streams during an outage of the witnesses.

## Test

`TestLateAnnouncementOfALastResortLeavesNoProofOfAFork` fails without the fix.

## Cost

In a cluster that has had a last resort, each new stream and audit of an operator with a pinned checkpoint carries one more proof. Proofs that 0.5.0 has stored stay listed, and have no effect.

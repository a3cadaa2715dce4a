# Operators ignored `set-address` after a recovery if clocks differed

## Found by

A model that tested clock offsets with real processes.

## Symptom

The leader was 50 s slow when the coordinators moved, just after a recovery. No operator dialed the new addresses, and all signing stopped. Replicas that were an hour fast during the recovery had the same effect.

## Cause

To recognize the addresses of an abandoned branch, nodes compared a record's time with that of the recovery. Those come from different clocks.

## Fix

An address follows a recovery if the inclusion proofs of one replica show that. A replica sends both under one checkpoint, the recovery first. Such an address also outranks any other, whatever its time and index, so no replica can undo it by withholding the recovery.

## Test

`TestBranchDecidesWhetherAnAddressFollowsARecovery` fails without the fix.

## Cost

If a link drops the recovery's message, that replica's new address takes effect at its repetition, 10 s later.

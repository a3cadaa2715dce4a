# A program that followed the upgrade steps was refused during the enrollment delay

## Found by

A model that tested the clients. Only the name of its report remains, so the bug was reconstructed from that.

## Symptom

The changelog told tenants to pass their keys to `key close`, `key reshare` and `authorize-export` before the delay ends. Until it ended, all three were then refused.

## Cause

The ledger rejects an approval before the chain starts, and requires one afterwards. No program worked on both sides.

## Fix

The API omits an approval by a pending key from the record, because the certificate alone suffices then. `authorize-export` with both keys uses the one in force. A pending recovery key still authorizes no export: that would let a stolen certificate skip the delay.

## Test

`TestAdaptedCommandsWorkDuringTheEnrollmentDelay`.

## Cost

None.

# The simulation expects a liar's share in a rescue

## Found by

Seed 3972 of 400 with `--disaster`, at cfa35e08. A model traced its messages.

## Symptom

The exports of a lost disputed key held two shares, with a threshold of three.

## Cause

One of the four members was down, and the other three synced their shares. One of those was a cheater with mutated messages. A mutated copy of its `OffsetRequest` had no inputs and arrived first, so it got no offset, and its share stayed pending. A disputed key is [sure to be exportable only without liars](../pending-shares.md), but `isExplainedByWipes` excuses only wiped members.

## Fix

Open. The check could also excuse a cheater whose messages are mutated.

## Test

None. Any change of the product's timing changes what the seed does.

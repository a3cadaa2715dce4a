# A liar can leave a lost disputed key with too few shares

## Found by

Seed 3972 of 400 with `--disaster`, at cfa35e08. A model traced its messages.

## Symptom

The exports of a lost disputed key held two shares, with a threshold of three.

## Cause

One of the four members was down, and the other three acknowledged the key. One of those was a cheater with mutated messages. A mutated copy of its `OffsetRequest` had no inputs and arrived first, so it got no offset, and its share stayed pending.

## Fix

Open. A dispute must finish with f members absent, so it can wait for only t, and then each of them is needed: see the [bound on liars](../pending-shares.md). The simulation's check is unchanged, and so reports this case in rare seeds.

It also reports a unanimous key if liars and emptied disks together exceed f of its members. In seed 4559 with `--disaster`, at 10b1c2f2, one of four members lost its disk in the disaster, and another was the cheater, which exported nothing. Why the cheater lacked its share was not traced.

## Test

`TestDisputedKeyOfTheLastMomentIsExportedDespiteALiar` in `internal/replica/referee/inventory` is an expected failure, and so is `TestKnownIssueLiarAndLostDiskLeaveALostKeyWithTooFewShares`, for the case of that seed.

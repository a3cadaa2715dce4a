# One running protocol version

## Problem

The programs ran protocol versions 3, 4 and 5, so that nodes of two releases could share a cluster. About 89 branches served only that. Flags hid in a boot nonce's parity, in an action's nonce, at the end of messages and in an error's text. Most tests of sessions ran three times, and half of the simulation's seeds checked weaker promises.

## Decision

Sessions run only at version 6, and the [handshake](upgrade-to-version-6.md) alone states it. Stored data keeps its version. Each remaining branch in `protocol` is a named method of `Version`, such as `HasPin`.

| hidden flag | replacement |
|---|---|
| An odd boot nonce marked a build without incarnations | Nothing |
| A bit of that nonce marked a disk without a generation | A field of the announcement. Such disks still exist |
| Optional suffixes of six messages | Ordinary fields |
| Heartbeats and replica reports stated a version | Nothing |
| The SDK signed again if a refusal ended with certain words | Nothing |
| A nonce that starts with `bound` | `SignedAction.Binding`, encoded as action kind 63. Replay still reads the nonce of stored actions |

The explicit binding has a cost: replicas of the previous release refuse the new CLI's changes. Keeping the nonce would have avoided that, and left a format that no field name reveals.

A replica's first announcements still omit its table of incarnations. Sending it always would be simpler, but a lost machine's table would then reach its peers before any of them has challenged it.

## What it cost in tests

Two CLI tests needed a tenant that had enrolled without a recovery key, which only version 3 creates. The API's tests still cover such tenants on a ledger fixture.

A mutated `ReplicaReport` now always reports a full disk, because that is its only field. In the test of mutated messages, two such reports stopped all sessions of one seed, so the true report now follows each.

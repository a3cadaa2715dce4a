# `status` counted closed keys as unpinned

## Found by

A model that tested the upgrade to protocol version 4.

## Symptom

`unpinned_key_count` never reached 0 if an unpinned key had been closed.

## Cause

The count was the difference of two ledger counters, and a closing changes neither.

## Fix

The replica subtracts the closed unpinned keys, which it counts by a scan and caches. A new ledger counter was rejected: it would miss the closings that earlier releases stored.

## Test

`TestStatusDoesNotCountClosedKeysAsUnpinned`.

## Cost

While the ledger has an unpinned key, a closing or a change of the live holders restarts the scan. Each `status` reads up to 4,096 closed vaults, and reports an upper bound until the scan ends. Not measured.

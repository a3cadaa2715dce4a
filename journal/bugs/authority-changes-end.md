# Authority changes end at about 400

**Open.**

## Found by

A model that reviewed the replacement of keys.

## Symptom

The change that takes all signed changes above 240 KiB is refused. That is the 400th or so replacement of a replica's key or the VRF key: one a month for 33 years.

## Cause

A client with only the genesis [gets every change in the TLS handshake](../authority-changes.md), whose certificate message Go limits to 256 KiB.

## Fix

None was built. A larger constant only moves the end, because operators also return the whole chain in frames of 1 MiB. A fix sends pages in the handshake, the announcements, the witnesses' responses and the API's headers, and detects conflicts by digests instead of whole chains. Nodes follow a change without the ledger, so no protocol version could gate it, and 0.5.0 could not read a longer file after a rollback. That is possible, and was left for lack of time to test it.

## Test

`TestAuthorityChangesDoNotEnd` in `internal/spec/validity` is an expected failure.

## Cost

None yet.

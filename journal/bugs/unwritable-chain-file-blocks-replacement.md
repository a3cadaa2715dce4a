# An unwritable chain file blocked or misreported a replacement

## Found by

A model that tested the fixes of the clients.

## Symptom

With a read-only profile directory, a replacement took effect and exited with 1. After a certificate rotation it was not even sent.

## Cause

Since 1e71e14 and fe843ca, more calls update the chain file, and each returned the error.

## Fix

A status and a replacement log the error, and use the chain in memory. `EnrollCredentials` still fails, because saving the chain is its purpose on further hosts, but [only with a checkpoint file](profile-chain-file-breaks-hosts.md).

## Test

`TestReplacementNeedsNoWritableChainFile` and `TestStatusNeedsNoWritableChainFileAfterACertificateRotation`.

## Cost

None.

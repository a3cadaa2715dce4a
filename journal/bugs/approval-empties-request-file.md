# An approval replaced a request file with an empty line

## Found by

A model that tested the clients and connectors.

## Symptom

With the UTC offset +24:00 in `expiry`, `signature approve` reported success and destroyed the earlier approvals.

## Cause

Go decodes that time and refuses to encode it, and `Encode` ignored the error.

## Fix

The parser refuses a time that cannot be encoded. An approval that would take the file past its limit of approvals or of bytes, which made it unreadable, is refused too.

A reading of every discarded error in `client` and `internal/tools` found no other that hides a failed write. Among the commands that write several files, `credentials create` left a private key beside another identity's certificate, and now removes it. `spending-key create` and a node's key generation can still fail after their first file, on an I/O error, and the error names the file that is missing.

## Test

`TestRequestFileHasOneReading`, `TestApprovalLeavesTheRequestFileReadable` and `TestRefusedCredentialsLeaveNoPrivateKey` fail without the fixes.

## Cost

None.

# Operators confirmed an authority change that they had not stored

## Found by

A model that reviewed [a changed test](authority-file-test-kills-before-write.md).

## Symptom

`admin replace-vrf-key` exited with 0 although no operator could write `NAME.authority`. Each would have trusted the replaced keys after a restart, until it reached a current peer.

## Cause

An operator confirmed once its database held the record, but starts from the file alone. A failed write was only logged, and never repeated. A confirmation could also precede the write of a TLS handshake's goroutine, or an announcement that a link had dropped.

## Fix

An operator applies the change from the retained record itself, and its progress advances only once the file holds every change that it knows. It stores the records regardless, and requests the page again. Every daemon repeats a failed write each second, with [the client's store](failed-authority-save-is-not-retried.md).

A change still applies before its write: a full disk must not keep a replaced key valid. Stopping the node was rejected, since replicas with read-only key directories would all stop at once. A client confirms nothing, and already writes no checkpoint before the change.

## Test

`TestUnstoredAuthorityChangeIsUnconfirmedUntilItIsWrittenAgain` and `TestOperatorsThatConfirmAChangeFollowItWithoutItsAnnouncement` fail without the fix.

## Cost

An operator that cannot write the file confirms no later record either, and copies one page every 500 ms.

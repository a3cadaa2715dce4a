# A new leader opened a session for a revoked certificate

## Found by

A model that read the code. The test reproduced it.

## Symptom

A create was running when its certificate was revoked. A new leader aborted the session, opened another, and issued the key.

## Cause

An opening names no certificate, so a resumed request had no caller to check. It could reopen for 5 s without a waiter.

## Fix

A resumed request reopens only if a retry has joined it, whose certificate the leader checks.

## Test

`TestResumedSessionOfARevokedCertificateHasNoSuccessor`.

## Cost

After such an abort, the next session waits for the client's retry, as a queued request does after an election.

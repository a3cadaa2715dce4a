# `status` was ready while every session aborted

## Found by

A model that restored a ledger of protocol version 3.

## Symptom

All operators refused the restored ledger and every create failed, but `status` showed them online and exited with 0.

## Cause

Such an operator still sends heartbeats, and readiness did not depend on the outcomes of sessions.

## Fix

The leader is not ready once a vault has had five aborted sessions, and five sessions of new keys have aborted since the last issued key. The problem quotes the reason, which names the silent operators. It ends with the next key, when more operators are online, or a minute after the last abort, so that an idle cluster does not stay unready.

This covers any cause of aborts, but only while clients request keys. A refusal in the heartbeat would show this cause earlier, but changes a message that earlier releases must decode.

## Test

`TestStatusIsNotReadyWhileSessionsKeepAborting`.

## Cost

`status` can fail for a minute after the fault has ended. No change of format or protocol.

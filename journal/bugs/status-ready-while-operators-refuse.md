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

The bug returned once the leader [stopped aborting at once](leader-cut-from-operators-refuses-signatures.md) for members that only it lacks. Each session then lasted 20 s, so five aborts took over 100 s. The leader is now also not ready while fewer than t operators reach it, once an online one has been missing for 10 s. That needs no request from a client.

## Test

`TestStatusIsNotReadyWhileSessionsKeepAborting` and `TestStatusIsNotReadyIfFewerThanThresholdOperatorsReachTheLeader`.

A coordinator issues the first few keys, until the operators detect the fork, so the script passes without reaching the outage. Its port creates keys until one fails, and shows the bug at 36c4681 and without the second fix.

## Cost

`status` can fail for a minute after the fault has ended, and it fails while too few operators reach the leader, although a coordinator may still issue undisputed keys. No change of format or protocol.

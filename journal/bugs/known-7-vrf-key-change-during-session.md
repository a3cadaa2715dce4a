# Members completed a wrong share after a change of the VRF key

## Found by

A model that read the design of the recovery. Another reproduced it in the in-process cluster.

## Symptom

The VRF key was replaced while a session was open, and the replicas died before its outcome reached the members. The recovery listed another key than the client's, and no share of that one could be exported.

## Cause

The ledger uses the VRF key of the session's opening. The member and the restored replica used the latest one, because nothing that the member stores named the other.

## Fix

From version 5, the descriptor of a new key names its VRF key. The pending share keeps it, and the member asks for a proof under that key. A replica that cannot decrypt it calls its list incomplete.

**Open before version 5.** Two fixes without that field were rejected on paper. The ledger index of the change decides the key, but it is lost if no operator has stored the record. Completing a share under every VRF key would list keys that never existed, and keep their shares, which reveal a live key.

## Test

`TestLastKeySurvivesAVRFKeyChangeDuringItsSession` in `internal/replica/referee/inventory` fails without the fix. The same at version 4 is an expected failure. `TestListingIsIncompleteWithoutTheVRFKeyOfAPendingShare` covers the missing key.

## Cost

32 bytes in each such descriptor and pending share. The ledger stores nothing more.

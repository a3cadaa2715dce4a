# One replica stopped attestations with an admission of version 3

## Symptom

A compromised replica sent operators the certified admission of an operator that had joined before protocol version 4, and had left. They then attested no link, and a replacement of a spending key exited with status 3.

## Cause

An operator attests only a pool that includes every admission that it has copied, until it copies the removal. Honest replicas send records only from the selection of version 4 on. So the removal never arrived, or had arrived before the admission.

## Fix

In a cluster whose genesis precedes version 4, an operator ignores an admission unless it has copied an earlier selection of version 4 or later. It stores the lowest such index with the admissions. An honest replica sends the selection before any admission, and each range is copied from two replicas, so omitting the selection hides nothing.

Requiring two replicas' copies of an admission was rejected, because one replica's omission would then stop a join. Sending the removals from before version 4 would need a scan of the ledger, and operators would have to keep them for admissions that arrive later.

## Tests

`TestAdmissionOfVersion3IsNotCopied` fails without the fix. `TestLaterSelectionHidesNoAdmissionOfVersion4` covers a replica that sends a later selection first. `TestUpgradedClusterTransfersAndAttestsLinks` admits an operator to the stored cluster of version 3, and replaces a spending key.

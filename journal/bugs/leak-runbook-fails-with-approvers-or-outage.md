# The runbook for a leaked key failed with approvers, and during an outage

## Found by

A model that followed the manual on real processes.

## Symptom

Step 3 of `docs/leaked-key.md` failed for a tenant with approvers. During an outage of the witnesses, step 1 could not start, so the thief signed again when they returned.

## Cause

Step 3 used `keyforge sign`, which needs no approval only without approvers. Step 1 reads the highest link first, and reads need the witnesses.

## Fix

Step 3 has a variant with an approved request. The script that showed the bug expects a signature without approvals, which holders must refuse. It was ported to the runbook's new text, with steps 1 and 2 during an outage, and passes.

After 2 s without a certified status, a replacement reads with `accept_uncertified`. That is the only output that a recovery can contradict, and it is as harmless as a [replica that hides a link](../withheld-links.md): the link that follows undoes no later one. The command still ends with exit status 3 until its record is certified.

## Test

`TestSpendingKeyIsReplacedDuringAnOutageOfTheWitnesses` in `internal/replica/apiserver`.

## Cost

One API field. During an outage the command takes 5 s to print its request.

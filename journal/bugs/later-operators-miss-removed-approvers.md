# Operators that joined later did not know of removed approvers

## Found by

A model that reviewed the fixes of approvals.

## Symptom

An approver was removed and added again. Three replicas withheld those links from new operators, and reshared a key to them. They counted an approval from before the removal.

## Cause

The link transfer carried only each chain's highest link.

## Fix

A removal is stored as an unverified link under a digest of the chain and the approver. The transfer then treats it like any link: a new operator continues once 21 authors lack it, or stores it once 11 report it. No message or merging rule changes.

A count of removals per chain was rejected, because two operators can know different removals of the same number. A union of all pages would let one liar void an approver's approvals.

## Test

`TestLaterOperatorsLearnOfARemovedApproverFromThePool` in `internal/replica/referee/signingservice` fails without the fix.

## Cost

One more element of the pages per removed approver. Eleven faulty operators can make a new one refuse an approver's approvals that name no policy epoch.

# An attestation omitted holders that were still retiring

## Found by

A model that tested the clients on real processes.

## Symptom

21 of a key's 31 holders were down, and their retirement could not complete. A stricter policy with a new spending key succeeded without a warning. Replicas that withheld its link then had those 21 sign for the replaced key, without approvals.

## Cause

Replicas asked only active operators, and gave the client the administrators' retirement of each other one. A retiring operator still holds current shares.

## Fix

Retiring operators are asked and counted. A joint retirement can name a retired and a retiring operator, so the response marks the retiring ones. That mark only adds operators to the count.

Replicas that already lie during the attestation can omit the mark. A certified record of the completion would not help, because the three replicas that the attestation guards against can certify one.

## Test

`TestRetiringOperatorsMustAttestALink` in `internal/replica/apiserver` fails without the fix.

## Cost

While more than 10 retiring operators are down, a link with approvers exits with status 3 until their retirement completes. It is in effect at the referee meanwhile.

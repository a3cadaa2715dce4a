# Holders reshare to retired and ejected operators

## Found by

A model, in the [review of version 4](../version-4-review.md).

## Symptom

With three replicas' approvals, every holder deals to a committee with an operator that was retired or ejected earlier.

## Cause

A holder verifies only each recipient's admission, which never ends. Honest replicas approve only the ledger's draw, so this takes three compromised ones.

## Fix

Open. These options were reasoned about, not built:

| option | outcome |
|---|---|
| A holder refuses the operators that its retained verdicts and retirements name | It narrows the attack, but does not remove it. A holder has those records only if replicas served them, and loses them with its data directory. An honest reshare also continues with a member that is ejected after its draw. To allow that, the holder would compare the verdict with the descriptor's open index, which the three replicas choose |
| Admissions expire, unless administrators sign them again | It would work, but changes every admission's format, and stops repair whenever administrators miss a renewal |

## Test

`TestHoldersRefuseAReshareToARemovedOperator`, an expected failure for both states.

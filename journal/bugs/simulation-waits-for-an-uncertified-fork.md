# The simulation waited for a fork that no operator could see

## Found by

Seeds 8388 and 9873 of 10,000, at 7f0e0b09. A model traced their checkpoint signatures.

## Symptom

"expected within 1m30s that an operator detects the fork".

## Cause

The attack was incomplete. Each branch needs the lying replica and two followers as signers. At the fork, the liar corrected its earlier false signatures only for its two victims. A follower on the liar's own branch still held one, then saw the two victims' roots, and correctly withdrew at three conflicts. That branch was left with two signers: one seed certified only its first entry, and in the other the follower withdrew within 130 ms. Operators followed the victims' branch, and received no certified checkpoint that contradicts it.

The first guess, that the withdrawn replica was a victim and the only one to differ, was wrong. So emptying its disk would not have ended the fork.

## Fix

The liar sends a true signature to all four followers at the fork. The product, `runFork` and its checks are unchanged.

## Test

`TestEarlierFalseSignatureDoesNotPreventAFork` fails for both seeds without the fix. It needs their schedules, which any change of timing can alter. All 1,111 fork seeds up to 10,000 pass.

## Cost

Two more messages change the schedule of every seed after its fork.

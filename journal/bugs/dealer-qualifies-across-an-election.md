# A cheating dealer qualified if the leader changed during its judgment

## Found by

Seed 3915 of 10,000 with `--disaster`, at eb18123. A model read its trace. Seed 8410 reported the same text, but had [another cause](simulation-blames-deposed-leader.md).

## Symptom

A replica received valid evidence as a follower, and again 1.1 s later as the leader. It began to close the session 13 ms after that, with the dealer qualified. The ejection was applied 34 ms later.

## Cause

The judge announced the start and the end of each judgment, and the leader and the runner each counted those events. A count began at 0 with its term or dispute, so it missed the judgments that were already running. The repeated evidence held nothing, because its allowance was used. No lying replica is needed.

The same design had two more faults:

- Evidence held nothing if it arrived before the judge knew the session: on a follower that did not run the dispute, or on a new leader that was still collecting a reshare's approvals.
- By reading, the end of an uncounted judgment released the hold of another.

## Fix

Only the judge tracks judgments, by session ID, and it reports whether a session is held. It repeats that whenever a leader or a runner starts the session, after it has granted allowances to the judgments that are running. No message or record changes, so this protects every protocol version.

A leader that crashes with the evidence needed no change. Nothing acknowledges evidence before its verdict is applied. Its sender accepts no header of that dealer in the session again, and gives the evidence to each runner before its acknowledgement.

## Test

Both cases of `TestEvidenceFromBeforeAnElectionDisqualifies` fail without the fix, as does the seed in `TestSeedsOfFixedBugsKeepPromises`. `TestEvidenceThatIsLostWithTheLeaderDisqualifies` passed before it, and fails if a member accepts the first header again.

## Cost

One more event inside the replica per session and dispute.

# Review of the public field, the skipped verifications and the paused permits

A model that wrote none of the code reviewed the speed changes since d6917cf in `crypto`, `spec/protocol`, `session`, the scheduler, and the referee's sessions and verification. It read them against the promises, and disabled 19 checks and permit transitions one at a time. It found no wrong result.

## What did not hold

**Paused sessions of one tenant raised the overdraft of another.** A flow below its fair share may run up to twice the limit, and that bound included the allowance for paused work. With 1,000 sessions paused and a limit of 32, another flow ran 516 sessions at once. Due disputes get no allowance, so they waited behind those. The bound now excludes the allowance, and that flow runs 64 (`TestPausedWorkOfOneFlowRaisesNoOverdraftOfAnother`). The fair share still includes it, because a flow's own paused work counts against its share.

**Five mutations passed the short tests of their own package.** Each now fails one:

- `BuildKey` ignores the signatures of a dispute's headers, acknowledgements and receipts.
- It skips the proofs of possession of dealings that another session has validated.
- A batch of acknowledgements accepts one that names another combination.
- A speculation stays queued after its dispute became due.
- A speculation stays queued after its session's certificate arrived.

## What held

- **Field and curve.** The carries, both reductions, the range check of x and the identity, doubling and inverse cases are right on paper. `TestSumsOfChosenPointsMatchTheLibrary` compares the four public sums with the library, for equal, opposite and endomorphism-related points with edge limbs in x and z.
- **No secret reaches that arithmetic.** Every caller passes decoded points, or sums of them. A dealer encodes its own commitments in constant time before anything evaluates them, so no z that depends on a secret is inverted in variable time. This was read, not timed.
- **Two replicas still verify everything.** The set of verified signatures holds the key, the digest and the signature, belongs to one session object, and grows only after a success. The runner verifies each proof of possession on arrival, and the second replica their aggregate.
- **Timers.** No complaint window changed, and a kept draft has only dealers that still qualify. Later answers lower the time for proofs at most to twice that of the eleventh fastest honest dealer, which colluders could already obtain by answering first.
- **Permits.** Every waiting session has a timer that needs no permit, and every end of a session cancels all three of its permits.

## Left alone

- If several credentials of a committee are invalid, the scheduling of goroutines decides which member the error names. The result is the same.
- A session whose late member deals after all runs its endorsement phase on a paused permit. Only `dkg.MaxMemberWait` and the allowance's rate bound that work.

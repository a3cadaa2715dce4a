# Review of the tests that the single runner replaced, and of two new pieces of arithmetic

## Problem

A redesign can pass by weakening its tests, as in [replaced-tests](replaced-tests.md). A model that wrote none of the
changes read every modified or deleted test, scenario and checker rule from 3edc7299 to b0921a53.

## Guards

Thirty guards of the runner, the member, the verifier, the draft and the signing coordinator were removed one at a time,
with `go test -overlay`. The tests of the guard's package and, for sessions, of `dispatch` and `verdicts` noticed 18.
The slower packages `sessions` and `adversary` and the simulation were not run against the other twelve.

| guard that those tests missed | new test |
|---|---|
| The runner, and the verifier, take an acknowledgement only from its member | `TestRunnerTakesAnAcknowledgementOnlyFromItsMember`, `TestVerifierTakesAnAcknowledgementOnlyFromItsMember` |
| An acknowledgement accepts only served dealings | `TestRunnerIgnoresAnAcknowledgementOfAnUnservedDealing` |
| An operator's message budget at a runner; none for a non-member | `TestRunnerForwardsBoundedEvidenceAndNoneOfANonMember` |
| Two dealings at one runner are equivocation | `TestRunnerDisqualifiesADealerThatSendsTwoDealings` |
| A member accepts no conflicting header | `TestMemberAcceptsNoHeaderThatConflictsWithAnEarlierOne` |
| Bodies need a descriptor, or the member would dereference nil | `TestMemberIgnoresDealingsWithoutADescriptor` |
| A member copies its answer only to a replica or worker | `TestMemberCopiesItsAcknowledgementOnlyToAReplica` |
| A replica approves only its leader | `TestReplicaApprovesOnlyItsLeaderAsARunner` |
| The result of a replaced draft is discarded | `TestResultOfAReplacedDraftIsDiscarded` |
| The retry timer of a replaced round does nothing | None fails: a stale timer resets only its own round. `TestOnlyTheLatestDraftIsRetried` replaces the deleted test of that behavior |

## Tests that had become weaker

| test | change | now |
|---|---|---|
| `TestThreeSitesCauseNoDispute` | Counted disputed keys instead of disputes | The old check **fails**, and is a known issue |
| `scenarios/cheaters-pads.json` | Lost its bound of 0.6 on encryptions | Restored. Three runs on a shared machine gave 0.49 to 0.51 |
| `TestLimitConvergesToPeakRateWithBoundedLatency` | Lost the cases with a small flow | Restored |
| `TestSplitViewInAnAbortedSessionIsConvicted` | The abort now holds headers | The case without any has its own test |
| `TestDealerWhoseBodyNoHonestNodeHoldsDoesNotQualify` | No longer required that the victim saw the dealing | Restored |
| `TestFaultyRunnerIsReplaced`, `TestKeysAreIssuedAlthoughAnAssignedFollowerUsesUpRecipients` | Drop all pads, which keeps their old subject | Each also runs with pads |

**Three sites.** In 20 of 40 healthy sessions the runner sends bodies or requests justifications, 99 in all. Every key
is still unanimous, and the slowest takes 798 ms. `requestJustifications` waits for one delay of the t-th answer, and
ignores `headerGrace`, which has learned how late the distant members answer. Waiting for `headerGrace.deadline` too
leaves 5 disputes and 5 justifications, and passes the short tests of `dkg`, `sessions` and `adversary`. It was not
adopted: slow colluders can stretch that period to three such delays, and the [worst delay](worst-delay.md) was not
measured with it.

## Accepted

- The waits that grew by `segment.LeaseWait` cover a designed wait, which has its own tests and mutants.
- The keepalive tests, `TestUnsyncedCommitOfAnOperatorWaitsForNoSync` and the test of the lost exemption are as strict.
  An idle operator's link now closes after 25 silent intervals instead of 5, by design.
- The simulation exempts a session whose runner withheld bodies from the rule that a healthy victim disqualifies its
  dealer. It used to exempt every session beside a cheating replica. Workers now have that power too, as
  [security.md](../docs/security.md) says.
- A busy runner closes 50 ms later beside silent members, and the test keeps its two-sided bound of 20 ms.
- `TestFaultyRunnerIsReplaced` keeps 750 ms for one faulty runner. Its 1.5 s apply only if every follower is faulty.
- `TestProposalsShareAppends` allows the designed burst, which has its own test.
- A simulated coordinator stops mutating when its cheating ends. Signing assumes one honest coordinator.
- From version 6, two replicas sign the sums of a unanimous record, and its members no longer do.
  `TestEveryByteOfAUnanimousRecordIsVerified` requires that a changed sum changes what the replicas sign.

## Arithmetic

No defect was found in either, by reading and by differential tests. Timing was not measured.

- **`secp256k1_base.go`.** An affine addition covers at most 32 windows, or 192 bits. The lower operand is an odd
  multiple of its lowest weight and the upper an even one, so neither their sum nor their difference is a multiple of the
  order. Branches and indices depend only on the batch size. The existing test compares every batch size from 0 to 65 with
  the library, including the scalars 0 and q - 1.
- **`frequent.go`.** A failure falls back to `Verify`, so only a false acceptance could differ. The tests of small-order
  and unreduced inputs used keys that get no table. `TestKeyWithATableAcceptsExactlyTheValidSignatures` has keys with one.

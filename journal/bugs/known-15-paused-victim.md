# A dealer stayed qualified although its victim was reachable

## Found by

A model that read the protocol, and one that tested a distant operator on real TCP.

## Symptom

A dealer of an invalid share qualified, and was ejected only afterwards, if its victim had missed three sessions, had a round trip of 100 ms or more, or was paused.

## Cause

A runner gave a member with that history no complaint window. For the others, the window depended only on the nearest t members, and TCP's slow start needs three round trips for the dealings.

## Fix

Every member with a link gets a window, which [grows with its own round trip](../complaint-windows.md). A paused victim cannot be told from a crashed one, so that case remains, and its script still reports a violation.

A distant member's own dealing still arrives too late to qualify.

## Test

`TestConnectedVictimHasItsWindowAfterThreeMissedSessions`, `TestDistantVictimDisqualifiesItsDealer` and `TestSlowLinkLengthensADisputeByABoundedTime`. `TestUnresponsiveVictimGetsItsShareAndEjectsAfterTheIssue` covers the ejection in the remaining case, and `TestDealerOfAPausedVictimQualifiesAndIsEjectedAfterwards` shows the limit. `TestEquivocationAfterTheLastEndorsementEjectsAQualifiedDealer` shows that of a second header that follows the victim's last answer.

`TestUnresponsiveOperatorsCostNoTimer`, `TestConcurrentDisputesWithUnresponsiveOperatorsCostNoTimer` and `newHarnessWithUnresponsiveMember` had required no window for a silent member with a link. Their members now have no link, and their limits are unchanged.

## Cost

A connected member that stays silent costs each of its sessions a window, 250 ms on a local network, where it cost that only three times. One with a slow link costs up to 1.5 s. Not measured on real processes. Round trips are known only on Linux.

# Links that name their predecessor

**Problem.** The referee [ordered links by their times](link-order.md). A [fast recovery machine](bugs/fast-clock-link-restores-replaced-key.md)
signed a link that outranked later replacements, and a [slow one](bugs/slow-clock-refuses-replacement-after-last-resort.md)
could sign none that the API accepted. Each earlier fix had only moved the clock that must be right.

No rule about the released form can work. A link that a clock signs 60 s early is byte for byte the link that a correct
clock signs 60 s later, after the replacement. So the recovery key must sign more, and the released form must end.

The options were compared on paper, and the last was built.

| option | result |
|---|---|
| Sequences become counters, above every date | No new format. But three replicas get two links signed that fail, and the second outranks the owner's next one, which today's times prevent. Nothing orders a link after lost ones |
| The sequence holds a hash of the predecessor | A sequence with a policy epoch has no free bits |
| The offline machine stores its last sequence | Fails with a second machine, and it has no state today |
| The link itself has a predecessor | One signature. It changes every opening, the operators' rows and both checkers, and holders [gain little](#what-remains) |
| A second signature, which only the ledger's record holds (chosen) | The ledger is exact. Holders, openings and the checkers' links are unchanged |

The binding names the predecessor's digest, and the offline machine verifies that link. So a host cannot have a link bound
to one that is not yet signed. It also names the latest last resort, by a digest of the administrators' action. That proves
what the link's date had stood for, so the API checks no date of a bound link, and a slow machine can use its own time.

## Details

- A thief removes the binding of its link. So a tenant's first bound link ends the released form for that tenant. Ending it
  at the selection of version 7 would have stopped every offline machine of 0.5.0, at the time of a leak.
- The first draft missed that a leader can remove the *owner's* first binding too. The status now shows whether a bound link
  follows the latest last resort, and the SDK fails otherwise.
- Operators return lost links without bindings, and nobody signs the mark of a returned link. The ledger accepts those until
  the tenant has bound a link to that last resort. Afterwards they must keep the spending key, so lost approvers still return.
- The request carries the branch in the link's empty signature field. A machine of 0.5.0 ignores that, and answers as before.

## Cost

The recovery key signs twice, and an offline answer has about 280 hexadecimal digits instead of 128. After a tenant's first
bound link, its offline machine and its direct callers of the API must be upgraded. A link that a slow machine has backdated
outranks fewer withheld links at the holders, which the machine says before it signs.

## What remains

Holders still compare times, so three replicas can certify a link from a fast clock
(`TestKnownIssueThreeReplicasCertifyTheWithheldLinkOfAFastRecoveryMachine`). A holder can miss links, and a last resort
can lose some, so it could only require that the predecessor is not *earlier* than its own link. The replicas defeat that
with one more signature: they let the first command fail, and present its link as the predecessor of the repetition. Both
links are then from the fast clock, and later than the owner's replacement. The holder sees exactly what it sees if the
tenant signed both after that replacement, while the holder was offline.

A tenant's first bound link can be lost in a last resort. Until the tenant repeats its replacement, as the manual requires,
a withheld link whose lead spans that recovery is ordered by its time.

# Delays and outages

**Problem.** The delays of a closing and of a late enrollment exist so that the owner can object. An objection starts
with a read, and reads fail during an outage of the witnesses. The delays ran on, and the replicas reported their end
within 500 ms of the recovery, [before the waiting command had read anything](bugs/delay-ends-during-outage.md). An
enrollment's delay also ran on the wall clock while all replicas were down.

| option | result |
|---|---|
| Objections that need no read | A cancellation must name its sequence, or [a late copy discards the next enrollment](bugs/stale-cancel-discards-next-enrollment.md). It also does not help an owner who cannot see the threat, or while the replicas are down |
| A pause while a replica has seen a failed read of that tenant | A tenant holds its own delays, but only if its command runs at the right moment |
| A grace period after each outage, and nothing else | A week's outage leaves seconds |
| Restart the delay after each outage | A short outage a week stops every delay |
| Pause while the read lease has expired | Misses witnesses that answer but store nothing, and a leader that withholds read barriers |
| Pause while a probe of the read path fails, with a grace period of 5 s (chosen) | One read barrier and one request for a checkpoint per second, machine and replica, only while a delay is pending |

A step needs three replicas' reports, and each replica measures alone. So one follower neither stops a delay nor ends it.
A leader could always withhold a step. No request of a tenant is an input.

A probe counts for 3 s. With less, one slow certification under load would stop the clock. The grace period covers the
owner who starts within those 3 s.

A closing already had seven steps, of which a restart repeats one. An enrollment has one record, and a replica that
starts cannot know whether the others have served meanwhile. It takes the same rule without new records: it serves for
as long as it has missed, up to a seventh of the delay, before it reports the end. The first version measured the missed
time from the delay's start, and so repeated a day if slow clocks had dated that. It now takes the time of the record.

A total outage therefore counts toward the first six sevenths. Counting it exactly needs a synced row on every replica,
which an emptied disk loses.

# A spent budget hid a late cheat

## Found by

The model that fixed [the full audit queue](full-audit-queue-hides-a-cheat.md#what-remains).

## Symptom

Under load, a dealer sent a separate worker 128 late messages, and then a dealing with an invalid share. It stayed in the pool, and could repeat that without any risk.

## Cause

The worker dropped each late dealing beyond the dealer's budget at the replica. The dealer knew exactly when that was empty.

## Fix

The worker queues such a dealing, validates it, and shows it to the members itself. The queue takes the first dealing of each dealer in each of the worker's last 1,024 sessions, so messages for other sessions use none of it. It holds 512 sessions, and then drops a random one.

These audits run only while the worker's audit limiter is full, and an unresponsive member has a separate budget for them. So they do not displace the dealings that have arrived in time.

The other options were compared by counting:

| option | why not |
|---|---|
| No budget | Ten late dealers at 600 keys a second send 6,000 dealings a second, and a replica audits about 50. The disks would fill at 15 MB a second, and every verdict would wait behind that backlog |
| Forward the queue at the budget's rate | The replica refuses a dealing after 16,384 entries, which is 14 s at that rate |
| Ask no dealer whose budget is spent | It leaves honest slow dealers out of keys. The cheater is still a member, and can still deal |
| Take no sessions while the queue is full | Ten operators would set the cluster's rate |

## Tests

`TestWorkerConvictsALateDealerThatHasUsedUpItsBudget` fails without the fix. `late_dealings_test.go` in `internal/replica/worker` covers the queue, and replaces `TestKnownIssueWorkerDropsLateDealingsBeyondItsBudget`.

## Cost

By counting, and not measured: up to 15 MB per worker. Late dealers can now make a worker use its whole audit rate of 2,000 dealings a second, as dealers that fail in time already could. The replica gets one header per audited dealing.

## What remains

A worker audits 5 sessions a second with ten late dealers, and 16 with one, where it forwarded one dealing per dealer in 10 s. Above that rate, and once the queue is full, a cheat is found with the ratio of the two rates as its probability: about 40% at the fleet's 12 sessions a second per worker (`TestKnownIssueWorkerSamplesLateDealingsBeyondItsQueue`). Checking all would take 300 more share checks per key. A [combined check](../../docs/protocol.md#combination-of-pads) of late dealings might avoid that, and was not tried.

These still count as silence without a sample:

- a dealer's second message for one session, beyond its budget;
- the queue, while colluders use the whole audit rate with dealings that arrive in time, and when the worker restarts;
- a dealing whose victim has left 128 others unanswered at that worker.

# Moving the leader to the best site

## Problem

A replica judged itself only by its disk and its round trip to a quorum ([leader-health](leader-health.md)). A leader that the pool reached with 300 ms in each direction kept leading. So did one at site B with every client at A, which [missed both targets](wide-area.md) across three sites, and the manual told administrators to move it.

## The rule

Every replica estimates the time that a create would spend in transit if it led, and puts that in its probes:

    3 × round trip to a quorum + 2 × round trip to the pool + mean round trip to the replicas that clients call

- **The pool.** Each replica pings eight operators a second in turn, and every coordinator. The figure is the median of the last 63 operators, or the nearest coordinator if that is farther. Pings pass through both event loops and any proxy, which the kernel's round trip would miss.
- **The clients.** The SDK calls its nearest replica. Each replica publishes its recent creates and reshares, with a time constant of one minute. Fewer than eight count proportionally less, so one command at a remote site moves nothing.

The leader hands over once two healthy peers have been better by a tenth, and by 50 ms, for 10 s. This replaces the rule for a replica that is far from a quorum, which was a special case of impairment. An impaired leader also chooses its successor by this estimate.

## Faulty nodes

| who | can | bound |
|---|---|---|
| One replica | Claim a low estimate | A second peer must be better too |
| One replica | Claim that all clients call it | The leader moves toward it, among sites that have two replicas |
| A third of the pool | Delay their answers to whichever replica leads | On one site, they cannot move the median. Across sites they can, by one site |
| All coordinators | The same | |

For the last three, each of a replica's handovers doubles its next delay, up to 20 minutes, and it forgets them after six hours.

## Figures

In virtual time, with sites 70, 140 and 200 ms apart and 0.1% loss, one request a second at the other near site moves the lead there once, and back once when the clients move. Clients at both sites cause no handover. It was not run on separate machines.

## Options not built

| option | why not |
|---|---|
| The lowest quartile of the pool, which liars cannot raise | With a third of the pool at each site, it flips between 0 and 70 ms in 7% of the windows (computed) |
| The farthest operator, which a unanimous session waits for | One operator would choose the leader |
| A window of 31 | Its median is that of another site in 2.7% of the windows, against 0.3% (computed) |
| The leader tries another site and compares | A handover costs the open sessions a second round, and latency depends on the faulty members of the moment |

## Steal time

On a fleet, a leader that was 4% idle and lost 35% to other guests kept leading beside followers that were 36% idle and lost 1%. A leader always has more work, so a rule on utilization would pass the lead around forever. The rule therefore compares steal time, which belongs to the host. It was tested only in virtual time.

# Read leases

## The problem

Raft's read barrier proves that a replica is current among five machines. After a disaster recovery there can be ten. Three lost machines that kept running, and that no witness reached, [served stale reads](bugs/unreached-lost-machines-serve-stale-reads.md) indefinitely. To them, that looks exactly like an outage of the witnesses, during which reads were promised. One of the two promises had to go.

## Options

| option | result |
|---|---|
| Each read asks W witnesses | Needs no clock. Adds a round trip and at least 42 messages to every read. Rejected on paper |
| A lease from W − f reports | Reads survive the loss of 20 of 31 witnesses. One liar and ten correct witnesses on the old machines' side keep them serving, so it is no fix |
| A lease of minutes, for which nobody waits | Bounds the staleness, and does not remove it |
| **A lease of 10 s from W reports, and a wait after the fence** | Chosen. Replicas already asked for the heads every 5 s, so an idle cluster sends no further message |

Who waits was the larger question:

| who waits | result |
|---|---|
| The restore, after X witnesses have the fence | The last resort has no restore, and sends its fence only once it is recorded. It would need a second mechanism |
| The new replicas, after the recovery is witnessed | Covers both. But a restarted replica cannot tell whether the wait is over, and the wait starts only after `recover` |
| **Each witness, after it accepts a term** | Chosen: one condition. The W acknowledgements of the recovery's record prove that the old leases have ended, and the wait overlaps with the restore |

A witness needs no stored time. After a restart it waits again, unless it has a head in that term.

## Where the lease is checked

The first plan put the check into the read barrier. That misses a repeated write, which passes no barrier: lost machines answered "already applied" from their old ledger. It also stops exports, health checks and the observations of liveness, which all use the barrier. So the check is in the two output gates, after the handler. It reads one atomic pointer and the monotonic clock. A pause before the check expires the lease, and a pause after it is harmless, because the lease held at an instant within the call.

## Details that the design needs

- **From the request.** A report's lease counts from the first transmission of its nonce. Nonces start at a random value, so a report to an earlier process matches none.
- **Every unwitnessed set.** A restore can end at any entry from the witnessed size on, so the lease needs a quorum of each set in that range. The earlier list had only the first and the last.
- **Two peers.** A replica that has just restarted, or that a firewall separates from the operators, used to serve. It now takes the lease of two peers, through four integers in the announcement that they send every second anyway. The duration counts from an echoed timestamp of the receiver, so no clocks are compared.
- **Every election.** Three disks that were rolled back within 5 s of a partition looked like an election, and served stale reads. Checking the heads after each election had been rejected because reads then depend on witnesses, which they now do anyway. It costs one round trip to the witnesses per election.
- **The upgrade.** A ledger without a witness set needs no lease. Each change of the set asks the new members at once.

## Cost

Reads stop 5 to 10 s into an outage of more than n − W witnesses. A recovery serves no earlier than 11 s after its fence, plus up to 1 s for the next resend. A witness that gets a new store in a recovered cluster stored nothing for 11 s, which [stalled writes](bugs/admissions-after-a-recovery-stall-writes.md).

## What remains

A machine whose monotonic clock stops while it is suspended keeps the rest of its lease after it resumes. Comparing the wall clock was rejected: a resumed virtual machine often has a stale one too, and every step of a clock would refuse reads. Three replicas must be suspended together for it to matter.

A last resort from a ledger with another witness set fences the lost machines' set only as far as it reaches those operators, so its procedure still disables the machines.

## Checks

`witnessmodel` visits every state of a model with a set change, delayed reports and restarts, and finds a stale read without any one of four rules. The simulation had exempted lost machines that never stopped from its check of linearizability. That exemption is gone. We expected a seed to catch a lease that never expires, and none of 1,000 reported a stale read. Simulated lost machines are paused while the new ones run, which probably makes them repeat the check after their starts. Five mutants of the lease therefore named deterministic tests, until the simulation got [machines that keep running](simulation-of-witnesses.md#a-seed-for-every-mutant).

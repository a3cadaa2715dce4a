# Cheats beside other faults in the simulation

## Problem

Cheats were lost three times where two features met: pruning with an absent victim, pruning with a late dealing, and a full queue with reshares. The simulation found none of them, for three reasons:

- A seed draws its cheater, pruning and the last resort independently, and a late dealing only by a chance reordering.
- It required a verdict only for evidence that an operator had sent, or for an invalid share in a key. A dealing that a runner or a replica had dropped was never missed.
- A last resort made it forget all evidence.

## Change

`TestEachProvableCheatEjectsBesideOtherFaults` takes the 13 provable behaviors in turn. Half of the cheater's dealings are up to 1 or 6 s late, and their victims usually stop as they arrive. The cheater stops after its first cheat, so that a later one hides no loss. Each run prunes and tries to close vaults, and three in four end with a disaster that empties the witnesses.

All seeds, also the ordinary ones, now require a verdict for each invalid or malformed dealing that reaches an honest runner or replica. They also keep the operators' evidence across a last resort.

## Results

| sweep | violations |
|---|---|
| 156 combined runs. 130 ended with a verdict, 87 had a last resort, and 47 had those, pruning and a closed vault | 0 |
| 361 ordinary seeds, before the exemption below | 0 |
| 29 combined runs with invalid or malformed dealings or equivocation, without the replicas' dealing audit | 3, as intended |

One earlier run failed: a malformed dealing arrived 6 s late, after its session was pruned. That is the [documented limit](bugs/pruning-discards-late-invalid-dealing.md), so the check now exempts it.

With the random faults in every run, none of 24 noticed the missing audit, probably because a crash of the holder exempts a cheat. Half of the runs now go without those faults.

## Not covered

- The same mutant also kept operators from submitting their evidence again after a last resort, and no run noticed. The cheat usually precedes the latest backup, so the loss rarely includes its verdict.
- An equivocation, a false accusation, an invalid justification, pad or signature must eject only once an honest operator has sent evidence. Evidence that only a replica or a coordinator holds is not tracked.

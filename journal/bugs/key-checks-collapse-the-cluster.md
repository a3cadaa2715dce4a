# Key checks within their limit stopped every tenant

## Found by

A model that ran each API method at its documented quota, for 48 tenants, on real processes with eight cores.

## Symptom

No tenant got a key, for over 20 s after the checks had ended. Thousands of checks called healthy keys unusable.

## Cause

Each tenant could run 32 checks, and nothing bounded their sum. Challenges queued on the operators, ahead of heartbeats and sessions. After 500 ms, four followers sent every late challenge again. An operator whose outcome stream was behind then started a lookup for each, and repeated its query every 250 ms. A check that timed out in those queues reported its holders as silent, and freed its quota for the next one.

## Fix

- The leader queues the tenants' checks, and starts them in turn. At most 16 wait for their 21st proof, and at most 256 for their slowest members. The window halves when a check times out behind a backlog. A check whose caller has left is removed from the queue.
- A member that has answered another check since this one started is reachable and busy, so no follower challenges it again.
- If such members could still complete the threshold at the timeout, the result is `OVERLOADED`.
- The delay between the queries of a challenge's lookup doubles.

The sessions' limiter was the other option. It would give checks a class with an equal share, but their 3 s waits for silent members would count as lateness, and lower the limit of creates. A window that counts a check until its last member has answered was rejected too: with ten silent members it allows five checks a second.

## Test

`TestKeyChecksOfManyTenantsStopNoCreate`, `TestKeyCheckBehindABacklogReportsNoUnusableKey` and `TestCanceledKeyChecksChallengeNobodyAndFreeTheirQuota` in `internal/replica/referee`. Without the fix, the first ends with "0 operators are online", and the second with 25 unusable results of 32. The third needs the new cancellation.

In the reproduction, 1,536 callers got 27,412 results in a minute, none below the threshold. None of the other tenant's 29 creates failed, and the first key after the load took 1 s.

## Cost

All tenants together get at most 16 checks per round trip to the 21st holder. While the checked keys lack a threshold of reachable holders, they get 16 per 3 s.

# A slow worker kept its segment assignments, and overload turned all of them into proposals

- **Found by:** a model that reviewed the workers' duties (the slow worker), and a model that ran the [fleet](../fleet-limit.md) at a fixed admission limit of 900 (the overload).
- **Symptom:** a worker that finished each assignment just within its 600 ms delayed a quarter of the certifications, and every key behind them. On the fleet, six timeouts in 24 s excluded all four followers for most of the time: the leader proposed 170 segments and assigned 70, and a follower sent up to 62 MB a second instead of 17.
- **Cause:** the leader knew only whether an assignment had met one fixed timeout. Below it, nothing counted. Above it, the remedy was a proposal, which makes every replica encode and send the entries, also when load was the reason.
- **Fix:** the leader keeps each follower's mean duration. It excludes a pair that takes 200 ms more than twice the mean of two others, without a proposal. The timeout grows to four times the *fastest* follower's mean, so one replica and its workers cannot raise it.
- **Test:** `TestSlowWorkerLosesItsAssignments` and `TestAssignmentsContinueWhileAllFollowersBecomeSlow`. Both failed without the fix.
- **Cost:** while a pair is excluded, the other two followers encode every segment instead of every second one. In an overloaded cluster, a worker that fails then delays a segment by up to 2.4 s instead of 0.6. A sudden overload still causes timeouts.

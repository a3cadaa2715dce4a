# What limits the fleet

## Questions

On one machine, all roles share the cores and the links are loopback, so it cannot answer these:

1. What do the receipts for [stored shares](stored-shares.md) cost two-core replicas on a real network, beside dbe2ef61 on the same machines, and where does their time go now?
2. With cheaper replicas and another admission controller, does the fleet reach 1,000 keys a second, with a p99 of 1 s at 70% of that?
3. Do its history and shares stay correct when the leader, a worker and a failure domain fail at saturation, also after a repair?

The target is stated for the fleet of [docs/scaling.md](../docs/scaling.md#with-workers), so the runs use its 157 machines. Fewer workers or pool machines would be the limit themselves.

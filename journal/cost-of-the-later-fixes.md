# What the fixes after the speed work cost

The bounds over all tenants, the receipts before resends, the stored audits and the reads from two replicas all touch busy paths. They were measured together, and not one by one. Each run alternated with release 0.5.0 and its [cheaper adversary](operator-overhead.md), on an idle 32-core machine with 300 operators. No run was repeated or discarded.

| workload | commit | result | 0.5.0 |
|---|---|---|---|
| `peak-worst-delay`, p99 in ms | 2ba55fdb | 326; 321; 325 | 336; 319; 453 |
| `flood` for 20 s, keys a second | 32231fdf | 322; 337; 316 | 230; 278; 262 |
| `worst-cost` for 20 s, keys a second | 32231fdf | 181; 236; 205 | 134; 140; 97 |
| Schnorr signatures a second, for 6 s | 32231fdf | 1,094; 997; 990 | 976; 1,019; 935 |
| `slow-disks`, percent of the rate | 32231fdf | 48; 51; 49 | 56; 57; 14 |
| The same in keys a second | 32231fdf | 203; 232; 213 | 195; 207; 43 |
| `cheaters-cpu-starved`, slowest ejection in ms | 32231fdf | 1,923; 801; 847 | 283; 459; 416 |
| `reads`: 20,000 a second beside saturated creates, p50 in ms | 2ba55fdb | 134; 424; 253 | 97; 48; 44 |
| Their p99 | 2ba55fdb | 417; 1,609; 1,214 | 483; 240; 325 |
| Their steal time, in percent | 2ba55fdb | 1; 13; 6 | 4; 1; 1 |

The rates have about the ratios that [the speed work](where-the-time-goes.md) ended with. Reads at saturation are slower. The two worst runs had the most steal time, but the quiet one still has nearly three times the median of a quiet 0.5.0. A read now [asks a second replica](two-replica-reads.md), and [waits for a processor slot](work-bounds.md). Their parts were not separated.

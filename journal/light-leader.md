# What a key costs the replicas

## Problem

Once workers run and verify the sessions, the five replicas' own work per key limits the rate. For 1,000 keys a second on two cores, the busiest replica may take 1.6 ms per key, and 0.8 ms of that on its event loop.

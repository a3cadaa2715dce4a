# What a two-core replica does on a fleet

## Question

Two fleets of different machines gave 342 keys a second at ae27c15d, and 237 at the later 2317d390. Is that a regression? And a replica's key costs twice as much there as in `bench-replicas`, half of it in the kernel: which messages, syncs and wake-ups cause that? One machine cannot show either, because its links are loopback.

# The latency of an ECDSA signature

## The problem

On 31 operators with 2 requests a second, the slowest signature took 172 to 223 ms, where the target is 150. Against ten faulty members it took up to 1.9 s, where the target is 1.5.

## Changes

- An operator without `max_procs` uses up to four threads for ECDSA while its machine has idle cores.
- The columns of a base OT are computed in parallel.
- A signer with resets against over ten peers is a suspect at once.

# When epoch secrets are created and erased

> **Superseded in part** by [disaster-recovery](disaster-recovery.md): the conditions for erasure.

## Problem

The ledger plus 21 epoch secrets gives a key, so old secrets must be erased. An epoch secret is also the only thing that an operator cannot recompute, so erasing one too early destroys shares.

## Decisions

- **Erasure has two conditions:** the referee's committed retirement, and no share of the epoch in the operator's own caught-up store. With the first alone, one faulty replica could destroy every operator's secret with one message each.
- **Shares are encrypted under a key derived from the epoch secret,** not under a separate storage key. Deleting a row does not remove it from old database files or disk images; erasing the secret makes those copies useless.
- **Registrations name the public key, not only the epoch number.** The first message format had only the number. A copied key file can hold a different secret under the same number, and the operator would then have been drawn forever without being able to deal.
- **A missing epoch is replaced with backoff.** Two copies with separate key files would otherwise replace each other's epochs without end. With delays that double from 1 minute, the test sees at most 16 registrations in the first hour.

## Why scheduled rotation is off by default

A rotation reshares every key of the operator. Measured once: 300 operators and 3,000 keys on one 32-core machine that other work kept at a load average of 33. All operators rotated together. The first secret was erased 73 s later, and 163 of the 300 were gone when the run was stopped 2 s after that. An operator waits for the last of its keys, so the erasures come together at the end. That is about 40 keys a second, with 27 sessions aborted and retried, the first ones 12 s after the rotation; the figure says little about an idle machine.

If operators rotate on independent schedules, each key is reshared once per member, 31 times per interval instead of once, up to the limit in [repair-policy.md](repair-policy.md). A default interval would impose that load unannounced, so `epoch_rotation_interval` is opt-in, and the manual recommends rotating together.

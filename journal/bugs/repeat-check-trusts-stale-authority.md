# An authority change was confirmed as a repetition of one that no longer held

## Found by

A model that tested the clients.

## Symptom

`change-administrators` exited with 0 without the requested effect if:

- the profile's `.pending` file held an undecided change that opposed it;
- the profile followed a change that a disaster had lost, and a later change had reverted the requested one.

## Cause

`confirmRepetition` ran before the check of the `.pending` file. It took the client's authority for the leader's, although a client with a conflicting change learns no later one.

## Fix

Nothing counts as a repetition while a retained change is undecided. A conflict fails the repetition, also that of a retained change, through the SDK's `CheckAuthorityConflict`.

A removed administrator needs no further check, because a replica passes a read barrier before it refuses an unknown certificate.

## Test

`TestRepeatedAuthorityChangeNeedsTheCurrentAuthority`.

## Cost

A true repetition fails until the other change is decided, or the conflict is resolved.

# The chain file beside a profile was ignored, unreadable or unwritable

## Found by

A model that tested the fixes of the clients.

## Symptom

With a profile without `checkpoint_file`:

- Through a symbolic link to it, or once `checkpoint_file` was added, an enrolled host checked no pin.
- After an enrollment by root in a directory of root, every call of a service's client failed.
- On a read-only mount, an enrollment was committed and returned an error, as did each repetition.
- After the profile was edited for another cluster, the first cluster's chain refused enrollments and keys.

The last three worked with 36c4681.

## Cause

[An earlier fix](running-client-accepts-foreign-pin.md) treated the profile's directory like that of a checkpoint file, which a user has chosen for the client's state. It also used the profile's unresolved path.

## Fix

- The file is beside the target of the profile's links.
- A client with a checkpoint file also reads it and its history, for tenants that the checkpoint's chain file lacks.
- Each saved chain names its cluster, and a client ignores those of others.
- A new file gets the owner and the readers of `private_key`.
- An enrollment logs a failed save of this file, and uses the chain in memory. With `checkpoint_file` it fails, as in 36c4681.

| rejected | why not |
|---|---|
| The access of the profile | That is often readable by all, and the salt lets its readers test guessed messages |
| Ignore an unreadable file | An enrolled host would check no pin. So a service that reads its key only through an ACL needs one for this file too |

## Test

The five tests of `client/profile_chain_test.go` fail without the fix.

## Cost

Two more file lookups when a client starts.

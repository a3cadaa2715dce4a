# One state file for a client

A host kept its checkpoint in one file, and its credential chain in up to four places: beside `checkpoint_file`, beside the profile, and beside each symbolic link to either. Clients copied chains between them, ordered them by wall-clock time, and kept a history beside each. After about ten fixes, six expected failures remained in which a host checked no pin or an outdated one.

## Design

One file, with the suffix `.state`, holds the checkpoint, each tenant's chain and the chains that those replaced. Every change is one read, change and rename under one lock. Nothing is copied, so nothing needs an order. The [rules for the checkpoint](checkpoint-file.md) are unchanged.

## Where it is

| option | verdict |
|---|---|
| In `checkpoint_file` itself | No: a program of an earlier release drops unknown fields when it saves, and reads at most 4 KiB. A rollback would delete the chains |
| Always in the user's state directory | No: a container with `checkpoint_file` on a volume would silently lose its state, and users could not share it |
| A required setting | No: a profile without `checkpoint_file` is documented. This is the only option without a silent case |
| Beside `checkpoint_file`, or else beside the profile | No: that is the bug, a deployment to a new directory starts empty |
| Beside `checkpoint_file`, or else in the user's state directory, by cluster ID | Chosen |

The plan was a mandatory directory. Every profile now has exactly one, but it is a default where the profile names none. The cost: root's enrollment would no longer reach a service that uses the same profile. So `spending-key enroll` refuses that case, which it recognizes by the owner of `private_key`, and otherwise [saves a copy beside the profile](bugs/ephemeral-home-loses-chain.md). Two profiles that name different states are like two hosts, and each needs its enrollment.

Without `checkpoint_file` the checkpoint still lasts only until `Close`, because a read-only home would otherwise add a warning to every command.

## Migration

A client reads the files of earlier releases at every start, and takes what its state lacks: the checkpoint, the chains of further tenants, and all other chains as replaced ones. It never writes them, so a rollback finds them unchanged, and a client that cannot write its state is as safe as before. Among several files, the later enrollment applies unless it was never seen active and the earlier one was.

Replaced chains could not be deleted with their file: a key that a lossy recovery has lost may [pin one](chain-history.md).

## What witnessing does not remove

The plan was to delete the SDK's repairs after a rollback. Each is still needed, although only by the last resort:

| repair | why it stays |
|---|---|
| Dropping lost authority changes | A change reaches clients before it is witnessed, and the last resort returns only those in the nodes' files |
| Making a chain pending again, and refusing other keys in its place | The last resort can lose an activation, while holders keep the pin of a lost reshare |
| Replaced chains | They open the pins of lost keys |
| Asking whether a pending chain has become active | It concerns the enrollment delay, not a rollback |

A lossless recovery needs no reset, so it reaches none of the first three.

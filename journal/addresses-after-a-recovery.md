# Addresses after a recovery

## Problem

A node can have two addresses for a peer, one from its configuration and one from `admin set-address`. Either can be that of a replaced machine, which still has the key. After a planned move the record is right. After a recovery on new machines the configuration is, and after one in place it may be the record again.

## The rule

| the recorded address | is dialed |
|---|---|
| Follows the latest lossy recovery, or there is none | First. The configured one is the fallback |
| Precedes it, also as a reinstated record, or a recovery is awaited | As the fallback, until the configured one has answered. Then never, which `NAME.addresses` stores |

A replica awaits a recovery while one is pending, and from a start on a restored disk until it has rejoined. Meanwhile it sends its addresses as `RestoredAddress`. Any replica's `CertifiedAction` for the same record overrules that, so one replica cannot undo a planned move. Replicas send the recovery before the addresses, so an operator that restarts never prefers a lost machine in between.

## Rejected

| option | why not |
|---|---|
| Keep a fallback link until it fails | A planned move must win over the old machine that the configuration names |
| Drop the recorded addresses at a recovery | It breaks a recovery in place with stale configurations |
| Keep the lost machine as the fallback | While one new replica is down, its peers would merge the lost machine's table of incarnations, and exit |
| Order incarnations by the restart term | The number has no room for it, and older builds compare numbers. The recovered boots also begin before the recovery, and a surviving disk of the abandoned branch must be able to rejoin |
| Ignore the table of a peer on an earlier log | That peer passes the same table on once it has rejoined |

## Limits

A lost machine is a valid replica for any node that dials it, except a replica that knows a later [generation](machine-generations.md). That still happens if the node's configuration names it, if the new machine has never answered that node, or at protocol version 3, whose ledger records no recovery. An operator or coordinator that has run since before the disaster prefers the recorded address until it learns of the recovery. So administrators must disable the lost machines. A node that has followed the recovery [ignores their branch](bugs/lost-machines-stop-operator.md).

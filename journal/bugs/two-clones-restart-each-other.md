# Two copies of one replica restarted each other for ever

## Found by

A model that tested the replacement of machines suspected it from the code. No release has it.

## Symptom

Two processes ran on copies of one disk, and each reached two other peers. They restarted 28 times in a minute of virtual time, and neither exited.

## Cause

A superseded process that two peers still address [starts a new boot](old-machine-displaces-its-replacement.md), unless the other disk is later. Copies share their disk number, and no peer relayed an objection.

## Fix

The log records the rejoin of a boot that restarts for that reason. The disk's next boot exits instead. After any further rejoin, the disk may restart again.

## Test

`TestTwoClonesDoNotRestartEachOtherForever` fails without the fix.

## Cost

The log has one more key, which 0.5.0 ignores. A supervisor that restarts the process that has exited still alternates the two, as in 0.5.0, until one peer reaches both and relays the objection. The systemd units do so.

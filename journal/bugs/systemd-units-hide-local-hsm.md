# The systemd units hid a local HSM

## Found by

A model that read the storage code and the deployment files.

## Symptom

It was not run with a device. By systemd.exec(5), a key's command would find no device in `/dev`.

## Cause

Every unit had `PrivateDevices=yes`. The units also refused netlink sockets, by which USB libraries watch for devices.

## Fix

The units omit that setting, and allow `AF_NETLINK`.

## Test

`TestUnitsLetAKeyCommandReachALocalDevice` reads the units, and fails without the fix.

## Cost

A node can open the devices that the user `keyforge` may open. It still has no capability and no raw I/O.

"""The processes, disks and network of a cluster on one machine."""

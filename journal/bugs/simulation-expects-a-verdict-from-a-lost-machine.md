# The simulation expected a verdict from a lost machine

The check was wrong, and the product was not.

## Found by

Simulation seed 432651 at 32231fdf.

## Symptom

"referee-1 received the poison-absent of operator-5", and no verdict followed. The replica had received the dealing at 3.0 s, while its victim was down. A disaster took all five disks at 4.1 s, with the session still open.

## Cause

The check requires no verdict for a dealing whose holder loses its disk. It found the holder by the pointer to its node. In this seed the lost machines kept running, cut off from the pool, and the simulation moves such a process to a copy of its node. So the holder was not recognized.

## Fix

The check compares the nodes' keys. It exempts nothing that it does not exempt when the lost machines stop.

## Test

With only that change, the seed passes at 32231fdf.

## Cost

None.

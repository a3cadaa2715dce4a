"""The load, the faults and the procedures that produce a history."""

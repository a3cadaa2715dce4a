// Package inventory is a replica's part in a restore from a backup. It gives operators the records that they retain,
// lists the keys and records that a restored ledger lacks, and reinstates those records before the referee serves.
// docs/disaster-recovery.md describes the procedure, and journal/lossy-recovery.md its design.
package inventory

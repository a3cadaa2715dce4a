// Package compatibility tests the current build against earlier releases: the files that each of them wrote, and the
// upgrade and rollback of a cluster that runs the previous one. The tests use only the programs' commands and output,
// so that both builds pass through the same code.
package compatibility

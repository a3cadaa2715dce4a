// Package compatibility tests the current build against earlier releases: the files that bc3c82c and cb8afe3
// wrote, and a rolling upgrade from the programs of cb8afe3. The tests use only the programs' commands and
// output, so that both builds pass through the same code.
package compatibility

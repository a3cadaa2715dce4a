// Package compatibility tests the current build against the release at commit bc3c82c: the files
// that the release wrote, and a rolling upgrade from its programs. The tests use only the programs'
// commands and output, so that both builds pass through the same code.
package compatibility

//go:build !linux

package heap

// UseHugePagesUnderLoad has an effect only on Linux.
func UseHugePagesUnderLoad() {}

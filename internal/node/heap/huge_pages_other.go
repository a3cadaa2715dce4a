//go:build !linux

package heap

// UseHugePages has an effect only on Linux.
func UseHugePages() {}

// UseHugePagesUnderLoad has an effect only on Linux.
func UseHugePagesUnderLoad() {}

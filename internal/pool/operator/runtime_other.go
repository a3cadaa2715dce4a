//go:build !linux

package operator

func unmapStartupPages() {}

//go:build !linux

package refereed

func requestHugePages() {}

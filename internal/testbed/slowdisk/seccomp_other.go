//go:build !linux

package slowdisk

import "errors"

var errUnsupported = errors.New("the slow-disk fault needs Linux")

// NewDisk fails on this platform.
func NewDisk() (*Disk, error) { return nil, errUnsupported }

// ExecuteProgram fails on this platform.
func ExecuteProgram([]string) error { return errUnsupported }

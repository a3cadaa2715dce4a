//go:build !linux

package archive

import "os"

func evictCachedPages(*os.File) {}

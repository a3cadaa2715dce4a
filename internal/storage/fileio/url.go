package fileio

import (
	"fmt"
	"regexp"
)

// urlPattern matches a colon in the first path segment, as in s3://bucket, pkcs11:token=a and user@host:directory.
// A colon that precedes a digit belongs to a time of day or a port, as in backup-2026-01-02T03:04:05.
var urlPattern = regexp.MustCompile(`^\s*([A-Za-z0-9][\w+.@-]*):(\D|$)`)

// CheckLocalPath refuses a URL, which the operating system would treat as a relative path. The error starts with
// name, and quotes only the URL's scheme, because the remainder may hold a password or a PIN.
func CheckLocalPath(name, path string) error {
	match := urlPattern.FindStringSubmatch(path)
	if match == nil {
		return nil
	}
	return fmt.Errorf("%s starts with %q like a URL, but only local paths are supported; if it is a relative path, "+
		`prefix it with "./"`, name, match[1]+":")
}

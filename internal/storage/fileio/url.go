package fileio

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

var (
	// urlPattern matches a colon in the first path segment, as in s3://bucket, pkcs11:token=a and user@host:directory.
	urlPattern = regexp.MustCompile(`^\s*([A-Za-z0-9][\w+.@-]*|\S*\[[^/\]]*\]):`)
	// timeOfDayPattern matches a path whose first colon belongs to a time of day, as in backup-2026-01-02T03:04:05.
	timeOfDayPattern = regexp.MustCompile(`^([^:]*[^:\d])?[0-2]\d:[0-5]\d(\D|$)`)
)

// errStandardStream refuses the path with which other programs select their standard output.
var errStandardStream = errors.New(`"-" does not select standard output here; name a path, or "./-" if it is intended`)

// CheckLocalPath refuses a URL, and a prefix that only a shell expands. The operating system would treat either as a
// relative path. The error starts with name, and quotes only a URL's scheme, because the remainder may hold a password.
func CheckLocalPath(name, path string) error {
	const hint = `if it is a relative path, prefix it with "./"`
	if strings.HasPrefix(path, "~") || strings.HasPrefix(path, "$") {
		return fmt.Errorf("%s starts with %q, which only a shell expands; write the absolute path or, %s", name, path[:1],
			hint)
	}
	match := urlPattern.FindString(path)
	if match == "" || timeOfDayPattern.MatchString(path) {
		return nil
	}
	return fmt.Errorf("%s starts with %q like a URL, but only local paths are supported; %s", name,
		strings.TrimSpace(match), hint)
}

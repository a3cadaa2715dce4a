package fileio

import (
	"fmt"
	"strings"
)

// KeyCommandPrefix starts a shell command that stands for a private key's file.
const KeyCommandPrefix = "exec:"

// IsKeyCommand reports whether name has KeyCommandPrefix.
func IsKeyCommand(name string) bool { return strings.HasPrefix(name, KeyCommandPrefix) }

// CheckKeyPath is CheckLocalPath for a key, which may also be a command.
func CheckKeyPath(name, path string) error {
	err := CheckLocalPath(name, path)
	switch {
	case IsKeyCommand(path):
		return nil
	case err != nil && urlPattern.MatchString(path):
		return fmt.Errorf("%w. A key in an HSM or a KMS is %sCOMMAND: see docs/hsm.md", err, KeyCommandPrefix)
	}
	return err
}

// DescribeKeyPath returns path for a message. It omits a command, which may hold a PIN.
func DescribeKeyPath(path string) string {
	if IsKeyCommand(path) {
		return KeyCommandPrefix + "COMMAND"
	}
	return path
}

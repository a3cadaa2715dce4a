package cli

import (
	"cmp"
	"os"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
)

// addKeyWrapperFlags adds the flags of a command that takes a key file without a configuration. The result is valid
// once they are parsed.
func addKeyWrapperFlags(cmd *cobra.Command, writesKeyFile bool) (getWrapper func() identity.KeyWrapper) {
	const wrapVariable, unwrapVariable = "KEYFORGE_KEY_WRAP_COMMAND", "KEYFORGE_KEY_UNWRAP_COMMAND"
	var flags identity.KeyWrapper
	if writesKeyFile {
		cmd.Flags().StringVar(&flags.WrapCommand, "key-wrap-command", "",
			"shell `COMMAND` that encrypts the key file's data key (default $"+wrapVariable+")")
	}
	cmd.Flags().StringVar(&flags.UnwrapCommand, "key-unwrap-command", "",
		"shell `COMMAND` that decrypts a wrapped key file's data key (default $"+unwrapVariable+")")
	return func() identity.KeyWrapper {
		return identity.KeyWrapper{WrapCommand: cmp.Or(flags.WrapCommand, os.Getenv(wrapVariable)),
			UnwrapCommand: cmp.Or(flags.UnwrapCommand, os.Getenv(unwrapVariable))}
	}
}

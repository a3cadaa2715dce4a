package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newCredentialsCommand() *cobra.Command {
	var directory string
	create := &cobra.Command{
		Use:   "create NAME",
		Short: "Generate the private key NAME.key and the public certificate NAME.crt",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			name := arguments[0]
			if err := protocol.ValidateName("name", name); err != nil {
				return command.WithExitStatus(command.ExitUsage, err)
			}
			if err := fileio.CreateDirectory(directory, 0o700); err != nil {
				return err
			}
			prefix := filepath.Join(directory, name)
			credentials, err := identity.CreateClientCredentials(name, prefix+".crt", prefix+".key")
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Created identity %s.\nKeep %s.key secret, and give %s.crt to the administrators.\n",
				credentials.Key.GetPublicKey(), prefix, prefix)
			return nil
		},
	}
	create.Flags().StringVar(&directory, "dir", ".", "directory of the two files")
	return newCommandGroup("credentials", "Manage the credentials of tenants and administrators", create)
}

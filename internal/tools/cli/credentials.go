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
	var directory, keyName string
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
			if keyName != "" {
				return writeCertificate(cmd, name, prefix+".crt", keyName)
			}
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
	create.Flags().StringVar(&keyName, "private-key", "",
		"write only the certificate, for the Ed25519 key in `FILE` or of exec:COMMAND")
	return newCommandGroup("credentials", "Manage the credentials of tenants and administrators", create)
}

func writeCertificate(cmd *cobra.Command, name, path, keyName string) error {
	key, err := newKeyReader(cmd).OpenIdentityKey(keyName)
	if err != nil {
		return err
	}
	credentials, err := identity.NewClientCredentials(name, key)
	if err == nil {
		err = credentials.WriteCertificate(path)
	}
	if err == nil {
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Created identity %s.\nGive %s to the administrators.\n", key.GetPublicKey(),
			path)
	}
	return err
}

package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/refereed"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// newNodeKeyCommand returns the "new-key" command of the referee or the coordinator.
func newNodeKeyCommand(isReferee bool) *cobra.Command {
	var directory, configPath string
	cmd := &cobra.Command{
		Use: "new-key NAME", Short: "Generate the key file NAME.key.json and its public certificate NAME.crt",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) (err error) {
			if err := validateNameArgument("NAME", arguments[0]); err != nil {
				return err
			}
			keys, prefix := identity.GenerateKeyFile(), filepath.Join(directory, arguments[0])
			if configPath != "" {
				if keys.RefereeSecret, err = readRefereeSecret(configPath); err != nil {
					return err
				}
			}
			node, err := identity.New(keys.SigningKey)
			if err != nil {
				return err
			}
			if err := identity.CreateKeyFile(prefix+".key.json", keys); err != nil {
				return err
			}
			if err := fileio.ReplaceFile(prefix+".crt", node.EncodeRootCertificate(), 0o644); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Created identity %s.\nKeep %s.key.json on this machine, as the "+
				"node's key_file, and give %s.crt to the administrators.\n", node.GetPublicKey(), prefix, prefix)
			if err == nil && isReferee {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "Copy %s.key.json to offline storage: a disaster recovery needs "+
					"each replica's current key.\n", prefix)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&directory, "dir", ".", "directory of the two files")
	if isReferee {
		cmd.Flags().StringVar(&configPath, "config", "",
			"configuration `FILE` of a replica, whose referee secret is copied; required for an existing cluster")
	}
	return cmd
}

func readRefereeSecret(configPath string) (*identity.Secret, error) {
	settings, err := config.LoadReferee(configPath, nil)
	if err != nil {
		return nil, err
	}
	keys, err := readRefereeKeys(settings)
	if err != nil {
		return nil, err
	}
	return keys.RefereeSecret, nil
}

// readRefereeKeys returns settings.KeyFile with its referee secret, which may come from settings.SealedSecret.
func readRefereeKeys(settings *config.Referee) (*identity.KeyFile, error) {
	keys, err := settings.GetKeyWrapper().ReadKeyFile(settings.KeyFile)
	if err != nil {
		return nil, err
	}
	if err := refereed.OpenRefereeSecret(keys, settings); err != nil {
		return nil, fmt.Errorf("%s: %w", settings.KeyFile, err)
	}
	return keys, nil
}

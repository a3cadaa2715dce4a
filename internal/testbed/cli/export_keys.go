package cli

import (
	"compress/gzip"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newExportKeysCommand() *cobra.Command {
	var profiles []string
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "export-keys OUTPUT_FILE --profile FILE...",
		Short: `Write the committees and commitments of all keys, for "audit-shares --keys"`,
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if len(profiles) == 0 {
				return command.NewUsageError("--profile FILE is required")
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			keys, err := listKeysOfProfiles(ctx, profiles)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "keys=%d\n", len(keys))
			return writeKeyList(arguments[0], keys)
		},
	}
	cmd.Flags().StringArrayVar(&profiles, "profile", nil, "client profile `FILE` of a tenant (repeatable)")
	cmd.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "time limit of the whole export")
	return cmd
}

func listKeysOfProfiles(ctx context.Context, profiles []string) (keys []*client.Key, err error) {
	for _, profile := range profiles {
		tenantKeys, err := listKeys(ctx, profile)
		if err != nil {
			return nil, fmt.Errorf("list the keys of %s: %w", profile, err)
		}
		keys = append(keys, tenantKeys...)
	}
	return keys, nil
}

func writeKeyList(path string, keys []*client.Key) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(gob.NewEncoder(compressor).Encode(keys), compressor.Close(), file.Close())
}

func readKeyList(path string) (keys []*client.Key, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(decompressor).Decode(&keys)
	}
	if err != nil {
		return nil, fmt.Errorf(`%s is not a file from "export-keys": %w`, path, err)
	}
	return keys, nil
}

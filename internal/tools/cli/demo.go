package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

const (
	demoOperatorCount = 40
	demoVaultID       = "demo-vault"
	demoKeyTimeout    = 2 * time.Minute
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Start a temporary cluster, issue and verify one key, and stop",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			directory, err := os.MkdirTemp("", "keyforge-demo-")
			if err != nil {
				return err
			}
			if err = runDemo(cmd, directory); err != nil && cmd.Context().Err() == nil {
				return fmt.Errorf("%w\nThe nodes' logs remain in %s", err, directory)
			}
			return errors.Join(err, os.RemoveAll(directory))
		},
	}
}

func runDemo(cmd *cobra.Command, directory string) error {
	output, start := cmd.OutOrStdout(), time.Now()
	c, err := cluster.Create(directory, cluster.Spec{OperatorCount: demoOperatorCount})
	if err != nil {
		return err
	}
	defer c.Close()
	fmt.Fprintf(output, "Starting a temporary cluster of %d processes (%s).\n", len(c.Nodes), describeNodes(c))
	return runLocalCluster(cmd, c, func(*cluster.Supervisor) error {
		fmt.Fprintf(output, "Ready after %s. Requesting a key.\n\n", time.Since(start).Round(time.Millisecond))
		start = time.Now()
		key, err := createDemoKey(cmd.Context(), c.GetProfilePath())
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(output, `%s
Issued and verified in %s: the client checked the members' admissions, signatures and proofs
of possession against the genesis. Any %d of the %d members can use the key; no party has seen it whole.
For a cluster that keeps running: keyforge dev --dir DIR
`, formatKey(key), time.Since(start).Round(time.Millisecond), key.Threshold, len(key.Committee))
		return err
	})
}

// createDemoKey returns a key that the SDK has verified.
func createDemoKey(ctx context.Context, profilePath string) (*client.Key, error) {
	ctx, cancel := context.WithTimeout(ctx, demoKeyTimeout)
	defer cancel()
	sdk, err := client.Open(profilePath)
	if err != nil {
		return nil, err
	}
	key, err := sdk.CreateKey(ctx, demoVaultID, client.CreateOptions{})
	return key, errors.Join(err, sdk.Close())
}

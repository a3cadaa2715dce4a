package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// upgradeLocalCluster selects the latest protocol version for a development cluster of an earlier release, with the
// commands that its administrators would run. All nodes must have been started.
func upgradeLocalCluster(ctx context.Context, c *cluster.Cluster, supervisor *cluster.Supervisor, log io.Writer) error {
	if c.Genesis.ProtocolVersion == protocol.LatestVersion {
		return nil
	}
	if err := supervisor.WaitUntilReady(ctx, c.ListNodes(cluster.RoleReferee)); err != nil {
		return err
	}
	if version, err := readProtocolVersion(ctx, c.GetProfilePath()); err != nil || version == protocol.LatestVersion {
		return err
	}
	runCommand := func(ctx context.Context, arguments ...string) error {
		arguments = append(arguments, "--profile", c.GetProfilePath(), "--timeout", localReadinessTimeout.String())
		if status := Run(ctx, arguments, log, log); status != command.ExitSuccess {
			return fmt.Errorf("`keyforge %s %s` exited with status %d", arguments[0], arguments[1], status)
		}
		return nil
	}
	archive := filepath.Join(c.Directory, fmt.Sprint("archive-before-version-", protocol.LatestVersion))
	commands, ctx := errgroup.WithContext(ctx)
	archiveContext, stopArchive := context.WithCancel(ctx)
	commands.Go(func() error {
		return runCommand(archiveContext, "referee", "backup", "--output", archive, "--follow", "--no-record")
	})
	commands.Go(func() error {
		defer stopArchive()
		return runCommand(ctx, "admin", "set-protocol-version", fmt.Sprint(protocol.LatestVersion))
	})
	return commands.Wait()
}

func readProtocolVersion(ctx context.Context, profilePath string) (protocol.Version, error) {
	settings, err := client.LoadProfile(profilePath)
	if err != nil {
		return 0, err
	}
	connection, err := client.New(settings)
	if err != nil {
		return 0, err
	}
	status, err := connection.GetStatus(ctx)
	return protocol.Version(status.GetProtocolVersion()), errors.Join(err, connection.Close())
}

package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"

	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archiver"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// exportWithHistory prints the file of writeLedger, with the pruned entries that an archive holds.
func (c *clientInvocation) exportWithHistory(
	ctx context.Context, archiveName string, writeLedger func(io.Writer) error,
) error {
	call, err := newAdminInvocation(c)
	if err != nil {
		return err
	}
	files := archive.Files{Genesis: call.genesis}
	if files.Location, err = archive.OpenLocation(archiveName, newStorageOptions(c.timeout, c.stderr)); err != nil {
		return command.WithExitStatus(command.ExitUsage, err)
	}
	options := &archiver.Options{Replicas: c.client, Genesis: call.genesis, Logger: slog.New(slog.DiscardHandler)}
	if files.Key, _, err = fetchArchiveKey(ctx, options, c.timeout); err != nil {
		return err
	}
	entries := files.NewEntryReader(ctx)
	defer entries.Close()
	input, output := io.Pipe()
	defer input.Close()
	go func() { output.CloseWithError(writeLedger(output)) }()
	prunedCount, err := export.RestorePrunedEntries(c.stdout, input, entries.FindEntry)
	if err != nil || prunedCount == 0 {
		return err
	}
	return command.WithExitStatus(command.ExitPartial, fmt.Errorf("the export is valid, but %s lacks %s too; an "+
		"earlier archive may have them", archiveName, protocol.FormatCount(prunedCount, "pruned entry", "pruned entries")))
}

package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/refereed"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func restoreFromWitnesses(cmd *cobra.Command, settings *config.Referee, flags *restoreFlags, backupPath string) error {
	genesis, err := config.LoadGenesis(settings.Genesis)
	if err != nil {
		return err
	}
	fence, err := readFence(genesis, flags.fencePath)
	if err != nil {
		return err
	}
	var sourceSize uint64
	report, err := refereed.RestoreFromWitnesses(cmd.Context(), settings, refereed.WitnessRestoreOptions{Fence: fence,
		BackupPath: backupPath, SkipsKeyVerification: flags.skipsKeyVerification, Timeout: flags.timeout,
		Storage: newStorageOptions(storageRetryTimeout, cmd.ErrOrStderr()),
		OnSource: func(source *refereed.BackupReport) {
			sourceSize = source.EntryCount
			printRebuildWarnings(cmd, source)
			if source.Damage != nil {
				cmd.PrintErrf("warning: %s: %v; continuing from its intact part\n", backupPath, source.Damage)
			}
			cmd.PrintErrf("Starting from %s. Sending the fence to the operators that dial %s.\n", describeLedger(source),
				getOwnAddress(settings))
		},
		OnProgress: func(size uint64, waitReason error) {
			if waitReason != nil {
				cmd.PrintErrf("At ledger index %d: %v\n", size, waitReason)
			} else {
				cmd.PrintErrf("At ledger index %d.\n", size)
			}
		}})
	if err != nil {
		return err
	}
	if report.Refusal != nil {
		return newUnprovableError(report, settings.DataDirectory)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "The witnesses returned %s. No acknowledged entry is missing.\nRestored %s into %s.\n",
		protocol.FormatCount(report.EntryCount-sourceSize, "more entry", "more entries"),
		describeLedger(&report.BackupReport), settings.DataDirectory)
	if report.ReplacedDirectory != "" {
		fmt.Fprintf(&text, "Its earlier content is in %s; delete that once the referee serves.\n", report.ReplacedDirectory)
	}
	text.WriteString("Once two replicas are restored, start all five and run `keyforge referee recover`.\n")
	_, err = fmt.Fprint(cmd.OutOrStdout(), text.String())
	return err
}

// getOwnAddress returns the link address that settings list for the replica itself. Listen usually lacks the host.
func getOwnAddress(settings *config.Referee) string {
	for _, peer := range settings.Referees {
		if peer.Name == settings.Name {
			return peer.Address
		}
	}
	return settings.Listen
}

func newUnprovableError(report *refereed.WitnessReport, dataDirectory string) error {
	content := "now holds the " + describeLedger(&report.BackupReport) + " that could be read"
	if report.KeptSize > 0 {
		content = "is unchanged, with " + protocol.FormatCount(report.KeptSize, "ledger entry", "ledger entries")
	} else if report.ReplacedDirectory != "" {
		content += ", and its earlier content is in " + report.ReplacedDirectory
	}
	remedy := "Start more operators or find a later backup, and repeat this command. The last resort is `keyforge " +
		"referee recover --accept-loss`"
	if errors.Is(report.Refusal, recovery.ErrOutdatedFence) {
		remedy = "Repeat this command with the latest fence if no recovery has used that, or else with a new one from " +
			"`keyforge referee fence`"
	} else if errors.Is(report.Refusal, recovery.ErrFenceSigners) {
		remedy = "Sign a new fence with `keyforge referee fence --authority FILE`, where FILE is the longest .authority " +
			"file of the operators, and repeat this command"
	}
	return fmt.Errorf("%w\n%s %s. %s", report.Refusal, dataDirectory, content, remedy)
}

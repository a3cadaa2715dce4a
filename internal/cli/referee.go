package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/command"
	"github.com/fuller-keyforge/keyforge/internal/config"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/refereed"
)

const (
	replicaProbeTimeout = 10 * time.Second
)

func newRefereeCommand() *cobra.Command {
	return newCommandGroup("referee", "Run and maintain a referee replica",
		NewRunCommand("referee", config.LoadReferee, refereed.Run),
		newBackupCommand(), newVerifyBackupCommand(), newRestoreCommand(), newRecoverCommand(), newTransferLeaderCommand(),
		newNodeKeyCommand(true))
}

func newRecoverCommand() *cobra.Command {
	var intact []string
	var proposalPath, source string
	var fromBackup, acceptLoss bool
	cmd := &cobra.Command{Use: "recover (--intact NAME,NAME,NAME | --from-backup)",
		Short: "Let waiting replicas start without their missing peers", Args: cobra.NoArgs,
		Long: `After all replicas have stopped, each one waits until it has compared logs with all four peers.

If a replica is permanently lost, name at least three whose disks have lost no write with --intact.
Naming a disk that was restored or rolled back can lose issued keys. If one of the three
was down before the other two stopped, a fourth must run, even with an empty disk.

If fewer than three disks survive, restore a backup, start all five replicas and use --from-backup.
It prints the keys that the operators hold and the backup lacks.`}
	cmd.Flags().StringSliceVar(&intact, "intact", nil, "replicas whose disks have lost no write")
	cmd.Flags().BoolVar(&fromBackup, "from-backup", false,
		"continue from the longest ledger that any of the five replicas holds")
	cmd.Flags().StringVar(&source, "source", "", "with --from-backup, continue from the ledger of the replica `NAME`")
	cmd.Flags().BoolVar(&acceptLoss, "accept-loss", false, "confirm --from-backup, although later records may be lost")
	cmd.Flags().StringVar(&proposalPath, "proposal", "",
		"`FILE` that collects the signatures of a quorum, if the profile holds too few keys")
	return newRequestCommand(cmd, sessionTimeout, func(ctx context.Context, call *clientInvocation) error {
		if fromBackup == (len(intact) > 0) {
			return command.NewUsageError("expected exactly one of --intact and --from-backup")
		}
		request := &keyforgev1.RecoverReplicaRequest{Intact: intact}
		var targets []int
		var nonces []uint64
		statuses := make(map[int]*keyforgev1.GetStatusResponse)
		var probeErrors []error
		for endpoint := range call.client.GetEndpointCount() {
			probe, cancel := context.WithTimeout(ctx, replicaProbeTimeout)
			status, err := call.client.GetReplicaStatus(probe, endpoint)
			if cancel(); err != nil {
				probeErrors = append(probeErrors,
					fmt.Errorf("endpoint %d of the profile does not respond; start its replica or correct its address: %w", endpoint+1,
						err))
			} else if fromBackup || slices.Contains(intact, status.GetReplica()) {
				nonces = append(nonces, status.GetRecoveryNonce())
				targets, statuses[endpoint] = append(targets, endpoint), status
			}
		}
		if expected := cmp.Or(len(intact), protocol.RefereeCount); len(targets) != expected {
			return errors.Join(fmt.Errorf("%d of the required replicas (%s) respond, expected %d", len(targets),
				cmp.Or(strings.Join(intact, ", "), "all"), expected), errors.Join(probeErrors...))
		}
		if fromBackup {
			chosen, err := chooseLedger(ctx, call, statuses, source)
			if err != nil {
				return err
			}
			if err := printMissingKeys(ctx, call, chosen.endpoint); err != nil {
				return err
			}
			if !acceptLoss {
				return describeLoss(chosen.Size, call.client.GetPinnedSize())
			}
			request.RestartTerm = uint64(time.Now().Unix())
			request.LedgerSize, request.LedgerRoot = chosen.Size, chosen.Root.String()
		}
		if err := authorizeRecovery(call, request, nonces, proposalPath); err != nil {
			return err
		}
		var errs []error
		for _, endpoint := range targets {
			errs = append(errs, call.client.RecoverReplica(ctx, endpoint, request))
		}
		if err := errors.Join(errs...); err != nil {
			return err
		}
		if call.json {
			return nil
		}
		if fromBackup {
			fmt.Fprintln(call.stdout,
				"Operators that saw a lost record stay offline until they run `keyforge operator replay --reset-checkpoint`.\n"+
					"Such clients must delete their checkpoint_file. Then submit every proposal since the backup again.")
		}
		_, err := fmt.Fprintf(call.stdout, "%d replicas are rejoining; follow them with `keyforge status`.\n", len(targets))
		return err
	})
}

func describeLoss(ledgerSize, pinnedSize uint64) error {
	known := "this profile has seen no later entry, but other clients may have"
	if pinnedSize > ledgerSize {
		known = fmt.Sprintf("this profile has seen %d more, up to index %d", pinnedSize-ledgerSize, pinnedSize-1)
	}
	return fmt.Errorf("the replicas hold %d ledger entries, and any keys and verdicts from that index on would be "+
		"lost: %s; use a newer backup, or repeat with --accept-loss", ledgerSize, known)
}

func printMissingKeys(ctx context.Context, call *clientInvocation, endpoint int) error {
	ctx, cancel := context.WithTimeout(ctx, call.timeout/2) // A silent operator must leave time for the recovery.
	defer cancel()
	missing, err := call.client.ListMissingKeys(ctx, endpoint)
	if err != nil {
		return fmt.Errorf("list the keys that the replicas lack: %w", err)
	}
	return call.printMessage(missing, func() string {
		var text strings.Builder
		fmt.Fprintf(&text, "%d of %d operators responded. They hold %d keys or reshares that the replicas lack.\n",
			missing.GetRespondingOperatorCount(), missing.GetOperatorCount(), len(missing.GetKeys()))
		for _, key := range missing.GetKeys() {
			fmt.Fprintf(&text, "  %s  generation %d, ledger index %d, %d holders\n", key.GetPublicKey(), key.GetGeneration(),
				key.GetLedgerIndex(), key.GetHolderCount())
		}
		if missing.GetTruncated() {
			text.WriteString("The list has reached its limit: more keys may be missing.\n")
		}
		if missing.GetRespondingOperatorCount() < missing.GetOperatorCount() {
			text.WriteString("The other operators may hold more. Wait until they have connected, or raise --timeout.\n")
		}
		return text.String()
	})
}

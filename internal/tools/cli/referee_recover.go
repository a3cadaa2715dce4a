package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

const (
	replicaProbeTimeout = 10 * time.Second
	// recoveryPollInterval paces the requests that wait for operators, or for the end of a recovery.
	recoveryPollInterval = 500 * time.Millisecond
)

type recoverFlags struct {
	intact                  []string
	proposalPath, source    string
	fromBackup, acceptsLoss bool
	acceptsErasedSecrets    bool
	acceptedResponseCount   uint16
	// latestRestartTerm comes from the listing. The term in a proposal file must not be lower.
	latestRestartTerm uint64
	// lostEntryIDs is the result of listEntryIDs for that listing.
	lostEntryIDs []string
}

// replicaStatuses holds the local status of each responding replica, by the index of its endpoint.
type replicaStatuses map[int]*keyforgev1.GetStatusResponse

func newRecoverCommand() *cobra.Command {
	var flags recoverFlags
	cmd := &cobra.Command{Use: "recover (--intact NAME,NAME,NAME | --from-backup)",
		Short: "Let waiting replicas start without their missing peers", Args: cobra.NoArgs,
		Long: `After all replicas have stopped, each one waits until it has compared logs with all four peers.

If a replica is permanently lost, name at least three whose disks have lost no write with --intact.
The command refuses if the operators or the profile have seen records that those disks lack. If one of the three
was down before the other two stopped, a fourth must run, even with an empty disk.

If fewer than three disks survive, restore a backup, start all five replicas and use --from-backup.
It lists what the operators hold and the ledger lacks, also after the recovery, and changes nothing
without --accept-loss. docs/disaster-recovery.md has an example.`}
	cmd.Flags().StringSliceVar(&flags.intact, "intact", nil, "replicas whose disks have lost no write")
	cmd.Flags().BoolVar(&flags.fromBackup, "from-backup", false,
		"continue from the longest ledger that any of the five replicas holds")
	cmd.Flags().StringVar(&flags.source, "source", "",
		"with --from-backup, continue from the ledger of the replica `NAME`")
	cmd.Flags().BoolVar(&flags.acceptsLoss, "accept-loss", false,
		"confirm the recovery, although later records may be lost")
	cmd.Flags().BoolVar(&flags.acceptsErasedSecrets, "accept-erased-secrets", false,
		"with --accept-loss, continue from less than the latest recorded backup, although keys may then not sign")
	cmd.Flags().Uint16Var(&flags.acceptedResponseCount, "accept-responses", 0,
		"with --accept-loss, continue once `COUNT` operators have responded, although revoked and replaced keys may return")
	cmd.Flags().StringVar(&flags.proposalPath, "proposal", "",
		"`FILE` that collects the signatures of a quorum, if the profile holds too few keys")
	return newRequestCommand(cmd, sessionTimeout, func(ctx context.Context, call *clientInvocation) error {
		if flags.fromBackup == (len(flags.intact) > 0) {
			return command.NewUsageError("expected exactly one of --intact and --from-backup")
		}
		if cmd.Flags().Changed("accept-responses") &&
			(flags.acceptedResponseCount == 0 || !flags.fromBackup || !flags.acceptsLoss) {
			return command.NewUsageError("--accept-responses needs a positive COUNT, --from-backup and --accept-loss")
		}
		if flags.acceptsLoss && len(flags.intact) >= protocol.RefereeCount {
			return command.NewUsageError("with --accept-loss, --intact takes at most %d replicas; all five rejoin by "+
				"themselves", protocol.RefereeCount-1)
		}
		statuses, err := probeReplicas(ctx, call, flags.intact)
		if flags.fromBackup {
			return recoverFromBackup(ctx, call, &flags, statuses, err)
		}
		if err == nil {
			err = checkIntactDisks(ctx, call, statuses, flags.acceptsLoss)
		}
		if err != nil {
			return err
		}
		return sendRecovery(ctx, call, &keyforgev1.RecoverReplicaRequest{Intact: flags.intact}, statuses, &flags)
	})
}

// probeReplicas asks the replicas in names, or all five. With an error, it also returns the statuses that it has.
func probeReplicas(ctx context.Context, call *clientInvocation, names []string) (replicaStatuses, error) {
	statuses := make(replicaStatuses)
	var probeErrors []error
	for endpoint := range call.client.GetEndpointCount() {
		probe, cancel := context.WithTimeout(ctx, replicaProbeTimeout)
		status, err := call.client.GetReplicaStatus(probe, endpoint)
		cancel()
		if err != nil {
			probeErrors = append(probeErrors, fmt.Errorf(
				"endpoint %d of the profile does not respond; start its replica or correct its address, or replace its key "+
					"if the current key file is lost: %w", endpoint+1, err))
		} else if len(names) == 0 || slices.Contains(names, status.GetReplica()) {
			statuses[endpoint] = status
		}
	}
	if expectedCount := cmp.Or(len(names), protocol.RefereeCount); len(statuses) != expectedCount {
		return statuses, errors.Join(fmt.Errorf("%d of the required replicas (%s) respond, expected %d", len(statuses),
			cmp.Or(strings.Join(names, ", "), "all"), expectedCount), errors.Join(probeErrors...),
			errors.New("a restored replica that cannot confirm its state may not know this administrator: check the "+
				"profile, and start an operator, or copy its .authority file as docs/disaster-recovery.md describes"))
	}
	return statuses, nil
}

// sendRecovery authorizes request, and sends it to each replica of statuses unless one of them would refuse it.
func sendRecovery(
	ctx context.Context, call *clientInvocation, request *keyforgev1.RecoverReplicaRequest, statuses replicaStatuses,
	flags *recoverFlags,
) error {
	endpoints := slices.Sorted(maps.Keys(statuses))
	var nonces []uint64
	for _, endpoint := range endpoints {
		nonces = append(nonces, statuses[endpoint].GetRecoveryNonce())
	}
	err := authorizeRecovery(ctx, call, request, endpoints, nonces, flags)
	if err != nil {
		return err
	}
	callReplicas := func(method func(context.Context, int, *keyforgev1.RecoverReplicaRequest) error) (err error) {
		for _, endpoint := range endpoints {
			if callErr := method(ctx, endpoint, request); callErr != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", statuses[endpoint].GetReplica(), callErr))
			}
		}
		return err
	}
	if err := callReplicas(call.client.ValidateRecovery); err != nil {
		return fmt.Errorf("the recovery was not started: %w", err)
	}
	if flags.fromBackup && flags.source != "" {
		writeRecoveryReceipt(call, &recoveryReceipt{Source: flags.source, RestartTerm: request.GetRestartTerm(),
			Time: time.Now(), EntryIDs: flags.lostEntryIDs})
	}
	if err := callReplicas(call.client.RecoverReplica); err != nil {
		return fmt.Errorf("the recovery may have started on some replicas, so repeat this command: %w", err)
	}
	return call.printNote("%s rejoining; follow them with `keyforge status`.\n",
		protocol.FormatCount(len(endpoints), "replica is", "replicas are"))
}

// printNote prints text that JSON output omits.
func (c *clientInvocation) printNote(format string, arguments ...any) error {
	if c.json {
		return nil
	}
	_, err := fmt.Fprintf(c.stdout, format, arguments...)
	return err
}

// recoverFromBackup only lists what is missing if the referee serves. probeErr says why statuses is incomplete.
func recoverFromBackup(
	ctx context.Context, call *clientInvocation, flags *recoverFlags, statuses replicaStatuses, probeErr error,
) error {
	for endpoint, status := range statuses {
		if status.GetLeader() != status.GetReplica() {
			continue
		}
		missing, err := waitForMissingKeys(ctx, call, endpoint, call.client.ListMissingKeys)
		if err != nil {
			return err
		}
		if missing.GetServing() {
			if flags.source != "" { // This precedes the records of a second replica, which may only lag.
				err = checkRepeatedRecovery(call, flags, missing, status, statuses)
			}
			confirmMissingRecords(ctx, call, endpoint, missing)
			if err := cmp.Or(printMissingKeys(call, missing), err); err != nil {
				return err
			}
			return call.printNote("The referee serves, and needs no recovery.\n")
		}
	}
	if probeErr != nil {
		return probeErr
	}
	chosen, err := chooseLedger(ctx, call, statuses, flags.source)
	if err != nil {
		return err
	}
	missing, err := waitForMissingKeys(ctx, call, chosen.endpoint, call.client.ListMissingKeys)
	if err != nil && chosen.Size == 1 { // An empty disk reports the genesis entry, and has no state to list from.
		return fmt.Errorf("the disk of %s holds no ledger: stop that replica, empty its data directory, run `keyforge "+
			"referee restore`, and start it again", statuses[chosen.endpoint].GetReplica())
	}
	appliedSize := chosen.Size
	if err == nil {
		err = extendLedgerFromLogs(ctx, call, statuses, flags.source, chosen, missing)
	}
	if err == nil {
		err = printMissingKeys(call, missing)
	}
	if err == nil && !flags.acceptsErasedSecrets {
		err = checkRecordedBackup(missing, appliedSize)
	}
	restoredVersion := protocol.Version(statuses[chosen.endpoint].GetProtocolVersion())
	if err == nil && restoredVersion >= protocol.Version4 {
		var administrator *adminInvocation
		administrator, err = newAdminInvocation(call)
		if err == nil {
			err = checkResponseCount(missing, administrator.genesis, flags)
		}
	}
	if err != nil || !flags.acceptsLoss {
		return cmp.Or(err, newLossError(chosen.Size, call.client.GetPinnedSize()))
	}
	request := &keyforgev1.RecoverReplicaRequest{LedgerSize: chosen.Size, LedgerRoot: chosen.Root.String(),
		RestartTerm: record.ChooseRestartTerm(time.Now(), missing.GetLatestRestartTerm())}
	flags.latestRestartTerm, flags.lostEntryIDs = missing.GetLatestRestartTerm(), listEntryIDs(missing)
	if err := sendRecovery(ctx, call, request, statuses, flags); err != nil {
		return err
	}
	if flags.acceptedResponseCount > 0 {
		fmt.Fprintln(call.stderr, "warning: with --accept-responses, revoked certificates, replaced keys and removed "+
			"administrators or operators may return. Repeat every revocation and replacement since the backup. A longer "+
			"backup may have been recorded: `keyforge key check` finds the keys whose secrets are erased.")
	}
	var requiredTerm uint64
	if flags.source != "" && restoredVersion >= protocol.Version4 {
		requiredTerm = request.GetRestartTerm() // Replicas that have rejoined since the validation ignore the request.
	}
	return reportRecovery(ctx, call, chosen.endpoint, restoredVersion, requiredTerm)
}

func newLossError(ledgerSize, pinnedSize uint64) error {
	known := "this profile has seen no later entry, but other clients may have"
	if pinnedSize > ledgerSize {
		known = fmt.Sprintf("this profile has seen %d more, up to index %d", pinnedSize-ledgerSize, pinnedSize-1)
	}
	return fmt.Errorf("the replicas hold %s, and any keys from that index on would be lost: %s; use a "+
		"newer backup, or repeat with --accept-loss", protocol.FormatCount(ledgerSize, "ledger entry", "ledger entries"),
		known)
}

// waitForMissingKeys repeats the listing until every operator has responded, for at most a third of the timeout.
// A single listing may take half of it.
func waitForMissingKeys(
	ctx context.Context, call *clientInvocation, endpoint int,
	listKeys func(context.Context, int) (*keyforgev1.ListMissingKeysResponse, error),
) (*keyforgev1.ListMissingKeysResponse, error) {
	repetition, cancel := context.WithTimeout(ctx, call.timeout/3)
	defer cancel()
	for {
		attempt, cancel := context.WithTimeout(ctx, call.timeout/2)
		missing, err := listKeys(attempt, endpoint)
		cancel()
		if err != nil {
			return nil, fmt.Errorf("list the keys that the replicas lack: %w", err)
		}
		if len(missing.GetSilentOperators()) == 0 || !eventloop.SleepUnlessDone(repetition, recoveryPollInterval) {
			return missing, nil
		}
	}
}

// confirmMissingRecords adds the records that a second replica finds missing, because the one at endpoint may have led
// the recovery and omitted them.
func confirmMissingRecords(
	ctx context.Context, call *clientInvocation, endpoint int, missing *keyforgev1.ListMissingKeysResponse,
) {
	endpointCount := call.client.GetEndpointCount()
	for offset := 1; offset < endpointCount; offset++ {
		attempt, cancel := context.WithTimeout(ctx, call.timeout/4)
		other, err := call.client.ListMissingKeys(attempt, (endpoint+offset)%endpointCount)
		cancel()
		if err == nil && other.GetServing() {
			mergeMissingRecords(missing, other)
			return
		}
	}
	fmt.Fprintln(call.stderr, "warning: no second replica has confirmed the list; repeat `keyforge referee recover "+
		"--from-backup`")
}

// reportRecovery waits until the replica at endpoint serves, and says what remains to be done. restoredVersion is
// that of the ledger before the recovery. It fails if the ledger then holds no recovery of requiredTerm or later.
func reportRecovery(
	ctx context.Context, call *clientInvocation, endpoint int, restoredVersion protocol.Version, requiredTerm uint64,
) error {
	for eventloop.SleepUnlessDone(ctx, recoveryPollInterval) {
		status, err := call.client.GetReplicaStatus(ctx, endpoint)
		if err != nil || status.GetLeader() == "" {
			continue
		}
		missing, err := call.client.ListMissingKeys(ctx, endpoint)
		if err != nil || !missing.GetServing() {
			continue
		}
		if missing.GetLatestRestartTerm() < requiredTerm {
			return errUnrecordedRecovery
		}
		// The recovery may have reinstated the selection of a version.
		if status, err = call.client.GetReplicaStatus(ctx, endpoint); err != nil {
			continue
		}
		confirmMissingRecords(ctx, call, endpoint, missing)
		if len(missing.GetRecords()) > 0 {
			fmt.Fprint(call.stderr, "warning: "+formatMissingRecords(missing))
		}
		if restoredVersion < protocol.Version4 {
			fmt.Fprintln(call.stderr, "warning: of the records from before protocol version 4, only authority changes are "+
				"reinstated. Repeat every other administrator action, enrollment, cancellation and reopening since the backup.")
		}
		if protocol.Version(status.GetProtocolVersion()) < protocol.Version4 {
			fmt.Fprintln(call.stderr,
				"warning: operators stay offline until they run `keyforge operator replay --reset-checkpoint`.")
		}
		return call.printNote("The referee serves again. Each tenant now runs `keyforge key reconcile`.\n")
	}
	fmt.Fprintf(call.stderr, "warning: the replicas have accepted the recovery, and do not serve yet after %v. "+
		"`keyforge status` says what they wait for. Once they serve, repeat this command without --accept-loss to see "+
		"what remains.\n", call.timeout)
	return nil
}

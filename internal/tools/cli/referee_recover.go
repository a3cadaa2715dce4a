package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

const (
	replicaProbeTimeout = 10 * time.Second
	// recoveryPollInterval paces the requests that wait for replicas, or for the end of a recovery.
	recoveryPollInterval = 200 * time.Millisecond
	// recoveryTimeout covers the peer rebuild of a ledger with a few hundred thousand keys.
	recoveryTimeout = 10 * time.Minute
)

var errFencedTerm = errors.New("the replicas run in a term that a later fence has stopped, so they cannot serve. " +
	"Stop all five, and begin again with `keyforge referee fence`; empty the data directories of the replicas that " +
	"you do not restore. If that fence's term is in the future, pass a higher --term")

type recoverFlags struct {
	recovery.Request
	proposalPath string
}

func newRecoverCommand() *cobra.Command {
	var flags recoverFlags
	cmd := &cobra.Command{Use: "recover [--accept-loss]", Args: cobra.NoArgs,
		Short: "Finish a disaster recovery: let the five replicas continue from the restored ledger",
		Long: `Let five waiting replicas continue from the ledger that two of them have read with "referee restore --fence".
That ledger holds every acknowledged record, so tenants and operators do nothing.

--accept-loss is the last resort, if no restore completes. It continues from the longest ledger on any disk, loses all
later records, and suspends every tenant. docs/disaster-recovery.md describes both.`}
	cmd.Flags().StringVar(&flags.Source, "source", "", "continue from the ledger of the replica `NAME`")
	cmd.Flags().BoolVar(&flags.AcceptsLoss, "accept-loss", false,
		"continue without proof that the ledger is complete, and suspend every tenant")
	cmd.Flags().StringSliceVar(&flags.RetiredOperators, "retire", nil,
		"with --accept-loss, retire the operators with these `NAMES` at once, so that they are no longer witnesses")
	cmd.Flags().BoolVar(&flags.AcceptsErasedSecrets, "accept-erased-secrets", false,
		"with --accept-loss, continue a ledger that may lack the latest recorded backup, so that its keys may not sign")
	term := addTermFlag(cmd, "with --accept-loss, ")
	cmd.Flags().StringVar(&flags.proposalPath, "proposal", "",
		"`FILE` that collects the signatures of a quorum, if the profile holds too few keys")
	return newRequestCommand(cmd, recoveryTimeout, func(ctx context.Context, call *clientInvocation) error {
		if !flags.AcceptsLoss && slices.ContainsFunc([]string{"retire", "term", "accept-erased-secrets"},
			cmd.Flags().Changed) {
			return command.NewUsageError("--retire, --term and --accept-erased-secrets need --accept-loss")
		}
		var previous record.RecoverLedger
		applyTerm := func(action *record.RecoverLedger) error {
			if action.AcceptsLoss && action.Size == previous.Size && action.Root == previous.Root {
				action.RestartTerm = previous.RestartTerm // The replicas that run in that term join no other.
				return nil
			}
			err := applyTermFlag(cmd, *term, &action.RestartTerm)
			previous = *action
			return err
		}
		for {
			err := runRecovery(ctx, call, &flags, applyTerm)
			if !errors.Is(err, errRestartedReplica) {
				return err
			}
			fmt.Fprintf(call.stderr, "warning: %v, so the command starts again\n", err)
		}
	})
}

func runRecovery(
	ctx context.Context, call *clientInvocation, flags *recoverFlags, applyTerm func(*record.RecoverLedger) error,
) error {
	statuses, probeErr := waitForReplicas(ctx, call)
	if isRunning, err := reportRunningReferee(ctx, call, flags, statuses); isRunning {
		return err
	} else if probeErr != nil {
		return probeErr
	}
	action, contradicting, err := chooseRecovery(ctx, call, statuses, flags.Request)
	if err == nil {
		err = applyTerm(action)
	}
	if err != nil {
		return err
	}
	signed, err := authorizeRecovery(ctx, call, action, flags.proposalPath)
	if err == nil {
		for _, endpoint := range contradicting {
			statuses[endpoint] = nil
		}
		err = sendRecovery(ctx, call, signed, statuses)
	}
	if err != nil {
		return err
	}
	return superviseRecovery(ctx, call, signed, statuses)
}

type silenceError struct{ error }

// isSilence reports whether err is that of a replica that does not listen or respond, as opposed to a refusal.
func isSilence(err error) bool {
	_, isRefusal := errors.AsType[*client.Error](err)
	return !isRefusal && apilink.IsConnectionError(err) && !errors.Is(err, apilink.ErrWrongServer)
}

// waitForReplicas repeats probeAllReplicas while the missing replicas may be starting, and the others have no leader.
func waitForReplicas(ctx context.Context, call *clientInvocation) ([]*keyforgev1.GetStatusResponse, error) {
	for isFirst := true; ; isFirst = false {
		statuses, err := probeAllReplicas(ctx, call)
		if _, isSilent := errors.AsType[silenceError](err); !isSilent || hasQuorum(statuses, followsLeader) {
			return statuses, err
		} else if deadline, isLimited := ctx.Deadline(); ctx.Err() != nil ||
			isLimited && time.Until(deadline) < replicaProbeTimeout { // A shorter probe could miss a running replica.
			return statuses, command.WithExitStatus(command.ExitUnavailable, err)
		} else if isFirst {
			fmt.Fprintf(call.stderr, "warning: waiting up to %v, because only %v\n", call.timeout, err)
		}
	}
}

func followsLeader(status *keyforgev1.GetStatusResponse) bool { return status.GetLeader() != "" }

// hasQuorum reports whether a majority of the replicas are selected, and have no pending recovery.
func hasQuorum(statuses []*keyforgev1.GetStatusResponse, isSelected func(*keyforgev1.GetStatusResponse) bool) bool {
	return len(slices.DeleteFunc(slices.Clone(statuses), func(status *keyforgev1.GetStatusResponse) bool {
		return !isSelected(status) || status.GetRecoveryPending()
	})) > protocol.RefereeCount/2
}

// probeAllReplicas returns the local status of each endpoint. With an error, some are nil. It is a silenceError if
// all of those may still be starting.
func probeAllReplicas(ctx context.Context, call *clientInvocation) ([]*keyforgev1.GetStatusResponse, error) {
	statuses := make([]*keyforgev1.GetStatusResponse, call.client.GetEndpointCount())
	if len(statuses) != protocol.RefereeCount {
		return nil, fmt.Errorf("the profile has %d endpoints, expected one for each of the %d replicas", len(statuses),
			protocol.RefereeCount)
	}
	ctx, cancel := context.WithTimeout(ctx, replicaProbeTimeout)
	defer cancel()
	probeErrors := make([]error, len(statuses))
	var probes sync.WaitGroup
	for endpoint := range statuses {
		probes.Go(func() {
			// A replica that has just started may not listen yet, or may learn of this administrator from an operator.
			for isFirst := true; isFirst || eventloop.SleepUnlessDone(ctx, recoveryPollInterval); isFirst = false {
				status, err := call.client.GetReplicaStatus(ctx, endpoint)
				if err == nil {
					statuses[endpoint], probeErrors[endpoint] = status, nil
					return
				}
				if isFirst || ctx.Err() == nil {
					probeErrors[endpoint] = fmt.Errorf("endpoint %d of the profile does not respond: %w", endpoint+1, err)
				}
			}
		})
	}
	probes.Wait()
	if failed := slices.DeleteFunc(probeErrors, func(err error) bool { return err == nil }); len(failed) > 0 {
		err := fmt.Errorf("%d of 5 replicas respond; start each, even with an empty disk, correct its address, or replace "+
			"its key if the current key file is lost\n%w", len(statuses)-len(failed), errors.Join(failed...))
		if !slices.ContainsFunc(failed, func(err error) bool { return !isSilence(err) }) {
			err = silenceError{err}
		}
		return statuses, err
	}
	return statuses, nil
}

// reportRunningReferee reports whether a quorum follows a leader or can rejoin by itself, so that no ledger can be
// replaced. err is nil if the referee serves, and the command needs nothing else or repeats the latest recovery.
func reportRunningReferee(
	ctx context.Context, call *clientInvocation, flags *recoverFlags, statuses []*keyforgev1.GetStatusResponse,
) (isRunning bool, err error) {
	hasLeader := hasQuorum(statuses, followsLeader)
	if !hasLeader && (slices.Contains(statuses, nil) ||
		!hasQuorum(statuses, (*keyforgev1.GetStatusResponse).GetHasRaftLog)) {
		return false, nil
	}
	waiting, cancel := context.WithTimeout(ctx, 3*replicaProbeTimeout)
	defer cancel()
	status, err := waitForService(waiting, call, 0)
	if err != nil {
		return true, err
	}
	recoveryTime := time.Unix(int64(status.GetRestartTerm()), 0)
	isRepetition := flags.Source == "" && time.Since(recoveryTime) < recoveryValidity && status.GetRecoveryAcceptedLoss()
	if status != nil && (!flags.AcceptsLoss || isRepetition) {
		return true, call.printNote("The referee serves, and needs no recovery.\n")
	}
	const result = ", so this command has changed nothing; `keyforge status` says what they wait for. To recover " +
		"anyway, stop all five, and start at most two on disks that no restore has written"
	if status == nil && !hasLeader {
		return true, command.WithExitStatus(command.ExitUnavailable,
			errors.New("three replicas have the disks to rejoin by themselves"+result))
	}
	return true, errors.New("the replicas run with a leader" + result)
}

// chooseRecovery also returns the endpoints that cannot take part.
func chooseRecovery(
	ctx context.Context, call *clientInvocation, statuses []*keyforgev1.GetStatusResponse, request recovery.Request,
) (_ *record.RecoverLedger, contradicting []int, _ error) {
	replicas := make([]recovery.Replica, len(statuses))
	var nonces []uint64
	for endpoint, status := range statuses {
		replicas[endpoint], nonces = parseReplica(ctx, call, endpoint, status), append(nonces, status.GetRecoveryNonce())
	}
	request.Now = time.Now()
	request.Pinned.Size, request.Pinned.Root = call.client.GetPinnedCheckpoint()
	action, sourceIndex, err := recovery.ChooseLedger(replicas, request)
	if err != nil {
		return nil, nil, err
	}
	if !action.AcceptsLoss {
		if contradicting, err = reportContradicting(call, replicas, sourceIndex); err != nil {
			return nil, nil, err
		}
	}
	action.Nonces = nonces
	source := statuses[sourceIndex]
	for _, name := range action.RetiredOperators {
		if !slices.ContainsFunc(source.GetOperators(), func(operator *keyforgev1.OperatorStatus) bool {
			return operator.GetName() == name
		}) {
			return nil, nil, command.NewUsageError("--retire names %q, which is no operator in the ledger of %s", name,
				source.GetReplica())
		}
	}
	if action.AcceptsLoss && !action.AcceptsErasedSecrets {
		if err := verifyRecordedBackup(ctx, call, sourceIndex, source); err != nil {
			return nil, nil, fmt.Errorf("the recovery was not started from the %d entries of %s: %w", action.Size,
				source.GetReplica(), err)
		}
	}
	if action.AcceptsLoss && request.Pinned.Size > action.Size {
		fmt.Fprintf(call.stderr, "warning: this profile has seen %d entries, so at least %d are lost\n", request.Pinned.Size,
			request.Pinned.Size-action.Size)
	} else if action.AcceptsLoss && request.Pinned.Size > 0 {
		if isPinned, err := replicas[sourceIndex].ExtendsBoundary(request.Pinned); err != nil {
			return nil, nil, err
		} else if !isPinned {
			fmt.Fprintf(call.stderr, "warning: this profile has seen %d entries, which the ledger contradicts, so some "+
				"are lost\n", request.Pinned.Size)
		}
	}
	return action, contradicting, call.printNote("The ledger of %s has %s and %s.\n", source.GetReplica(),
		protocol.FormatCount(action.Size, "entry", "entries"), protocol.FormatCount(source.GetKeyCount(), "key", "keys"))
}

// reportContradicting names the replicas that cannot take part in a recovery without loss, and fails unless three can.
func reportContradicting(call *clientInvocation, replicas []recovery.Replica, sourceIndex int) ([]int, error) {
	indices, err := recovery.ListContradicting(replicas, sourceIndex)
	if len(indices) == 0 {
		return nil, err
	}
	var names []string
	for _, index := range indices {
		names = append(names, replicas[index].Name)
	}
	remedy := fmt.Sprintf("unacknowledged entries contradict the restored ledger on %s: stop each such replica, move its "+
		"data directory away, and start it again", protocol.FormatNames(names))
	if len(indices) > protocol.RefereeCount/2 {
		return nil, errors.New("the recovery was not started, because " + remedy)
	}
	fmt.Fprintf(call.stderr, "warning: %s, once this command has ended\n", remedy)
	return indices, nil
}

// verifyRecordedBackup waits for the operators that dial the source, because outdated ones can report first.
func verifyRecordedBackup(
	ctx context.Context, call *clientInvocation, endpoint int, status *keyforgev1.GetStatusResponse,
) (err error) {
	maxFaultCount := int(status.GetCommitteeSize() - status.GetThreshold())
	for deadline := time.Now().Add(replicaProbeTimeout); ; {
		reported := status.GetBackupCheck()
		check := recovery.BackupCheck{ConfirmingCount: int(reported.GetConfirmingCount()),
			SilentCount: int(reported.GetSilentCount()), MissingSizes: reported.GetMissingSizes()}
		if check.IsFinal(maxFaultCount) || time.Now().After(deadline) {
			if err := check.Verify(maxFaultCount); err != nil {
				return fmt.Errorf("%w. If that is impossible, add --accept-erased-secrets: keys may then not sign, and "+
					"closed vaults may reopen without shares", err)
			}
			return nil
		}
		if !eventloop.SleepUnlessDone(ctx, recoveryPollInterval) {
			return ctx.Err()
		}
		if status, err = call.client.GetReplicaStatus(ctx, endpoint); err != nil {
			return err
		}
	}
}

// parseReplica leaves a malformed root zero, so that it matches no ledger.
func parseReplica(
	ctx context.Context, call *clientInvocation, endpoint int, status *keyforgev1.GetStatusResponse,
) recovery.Replica {
	marker := status.GetRecoveryMarker()
	replica := recovery.Replica{Name: status.GetReplica(), Term: status.GetRestartTerm(),
		Marker: recovery.Marker{Term: marker.GetRestartTerm(), CertifiedSize: marker.GetCertifiedSize()}}
	replica.Ledger.Size, replica.Marker.Ledger.Size = status.GetLedgerSize(), marker.GetLedgerSize()
	_ = replica.Ledger.Root.UnmarshalText([]byte(status.GetLedgerRoot()))
	_ = replica.Marker.Ledger.Root.UnmarshalText([]byte(marker.GetLedgerRoot()))
	replica.ProveConsistency = func(prefixSize uint64) (record.Proof, error) {
		proof, err := call.client.GetReplicaConsistencyProof(ctx, endpoint, prefixSize)
		if err != nil {
			return nil, err
		}
		// The proof is that of the replica's current ledger, which a running recovery extends.
		current, err := call.client.GetReplicaStatus(ctx, endpoint)
		if err == nil && current.GetLedgerRoot() != status.GetLedgerRoot() {
			err = errors.New("its ledger has just changed, as during an earlier recovery; repeat this command")
		}
		if err != nil {
			return nil, command.WithExitStatus(command.ExitUnavailable, err)
		}
		return proof, nil
	}
	return replica
}

// sendRecovery sends signed to each replica whose status is not nil, unless one of them would refuse it.
func sendRecovery(
	ctx context.Context, call *clientInvocation, signed *record.SignedAction, statuses []*keyforgev1.GetStatusResponse,
) error {
	request := &keyforgev1.RecoverReplicaRequest{Authorization: wire.Encode(signed)}
	callReplicas := func(method func(context.Context, int, *keyforgev1.RecoverReplicaRequest) error) (err error) {
		for endpoint, status := range statuses {
			if status == nil {
				continue
			}
			if callErr := method(ctx, endpoint, request); callErr != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", status.GetReplica(), callErr))
			}
		}
		return err
	}
	if err := callReplicas(call.client.ValidateRecovery); err != nil {
		return fmt.Errorf("the recovery was not started: %w", err)
	}
	if err := callReplicas(call.client.RecoverReplica); err != nil {
		return fmt.Errorf("the recovery may have started on some replicas, so repeat this command: %w", err)
	}
	return call.printNote("The replicas are copying it; follow them with `keyforge status`.\n")
}

// printNote prints text that JSON output omits.
func (c *clientInvocation) printNote(format string, arguments ...any) error {
	if c.json {
		return nil
	}
	_, err := fmt.Fprintf(c.stdout, format, arguments...)
	return err
}

// waitForService returns the status of a leader that serves, or nil once ctx ends. It returns errFencedTerm if a leader
// with a ledger of at least restartTerm never will.
func waitForService(
	ctx context.Context, call *clientInvocation, restartTerm uint64,
) (*keyforgev1.GetStatusResponse, error) {
	for {
		attempt, cancel := context.WithTimeout(ctx, replicaProbeTimeout)
		status, err := call.client.GetStatus(attempt)
		cancel()
		if err == nil && status.GetRestartTerm() >= restartTerm && isFenced(status) {
			return nil, errFencedTerm
		} else if err == nil && status.GetServing() && !isFenced(status) {
			return status, nil
		}
		if !eventloop.SleepUnlessDone(ctx, recoveryPollInterval) {
			return nil, nil
		}
	}
}

// isFenced reports whether so many witnesses have accepted a later term than that of the ledger in status that the
// others are no quorum.
func isFenced(status *keyforgev1.GetStatusResponse) bool {
	var fencedCount, otherCount uint32
	for _, operator := range status.GetOperators() {
		if health := operator.GetWitnessHealth(); health == keyforgev1.WitnessHealth_WITNESS_HEALTH_FENCED {
			fencedCount++
		} else if health != keyforgev1.WitnessHealth_WITNESS_HEALTH_UNSPECIFIED {
			otherCount++
		}
	}
	return fencedCount > 0 && otherCount < status.GetRequiredWitnessCount() && !status.GetRecoveryPending()
}

func waitForRecovery(ctx context.Context, call *clientInvocation, action *record.RecoverLedger) error {
	switch status, err := waitForService(ctx, call, action.RestartTerm); {
	case err != nil:
		return err
	case status == nil:
		return command.WithExitStatus(command.ExitUnavailable, fmt.Errorf("the replicas have accepted the recovery, and do "+
			"not serve yet after %v; `keyforge status` says what they wait for", call.timeout))
	case status.GetRestartTerm() < action.RestartTerm: // A replica that serves ignores a recovery.
		return command.WithExitStatus(command.ExitUnavailable, fmt.Errorf("the replicas serve term %d without this recovery "+
			"of term %d, as after a concurrent one; repeat this command", status.GetRestartTerm(), action.RestartTerm))
	case action.AcceptsLoss:
		return call.printNote("The referee serves again, and every tenant is suspended. Repeat each administrator action " +
			"that the ledger lacks, and record a backup.\nEach tenant then runs `keyforge key reconcile`.\n")
	}
	return call.printNote("The referee serves again, with every acknowledged record.\n")
}

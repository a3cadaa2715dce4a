package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

const (
	replicaProbeTimeout = 10 * time.Second
	// recoveryPollInterval paces the requests that wait for operators, or for the end of a recovery.
	recoveryPollInterval = 500 * time.Millisecond
)

type recoverFlags struct {
	proposalPath, source string
	acceptsLoss          bool
}

// replicaStatuses holds the local status of each responding replica, by the index of its endpoint.
type replicaStatuses map[int]*keyforgev1.GetStatusResponse

func newRecoverCommand() *cobra.Command {
	var flags recoverFlags
	cmd := &cobra.Command{Use: "recover", Short: "Let five waiting replicas continue from a restored ledger",
		Args: cobra.NoArgs}
	cmd.Flags().StringVar(&flags.source, "source", "", "continue from the ledger of the replica `NAME`")
	cmd.Flags().BoolVar(&flags.acceptsLoss, "accept-loss", false,
		"confirm the recovery, although later records may be lost")
	cmd.Flags().StringVar(&flags.proposalPath, "proposal", "",
		"`FILE` that collects the signatures of a quorum, if the profile holds too few keys")
	return newRequestCommand(cmd, sessionTimeout, func(ctx context.Context, call *clientInvocation) error {
		if !flags.acceptsLoss {
			return command.NewUsageError("expected --accept-loss")
		}
		statuses, err := probeReplicas(ctx, call)
		if err != nil {
			return err
		}
		chosen, err := chooseLedger(ctx, call, statuses, flags.source)
		if err != nil {
			return err
		}
		action := &record.RecoverReferee{Size: chosen.Size, Root: chosen.Root,
			RestartTerm: record.ChooseRestartTerm(time.Now(), statuses[chosen.endpoint].GetRestartTerm())}
		if err := sendRecovery(ctx, call, action, statuses, flags.proposalPath); err != nil {
			return err
		}
		for eventloop.SleepUnlessDone(ctx, recoveryPollInterval) {
			status, err := call.client.GetReplicaStatus(ctx, chosen.endpoint)
			if err == nil && status.GetRestartTerm() > statuses[chosen.endpoint].GetRestartTerm() {
				return call.printNote("The referee serves again.\n")
			}
		}
		return ctx.Err()
	})
}

// probeReplicas asks all five replicas. With an error, it also returns the statuses that it has.
func probeReplicas(ctx context.Context, call *clientInvocation) (replicaStatuses, error) {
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
		} else {
			statuses[endpoint] = status
		}
	}
	if len(statuses) != protocol.RefereeCount {
		return statuses, errors.Join(fmt.Errorf("%d replicas respond, expected %d", len(statuses), protocol.RefereeCount),
			errors.Join(probeErrors...),
			errors.New("a restored replica that cannot confirm its state may not know this administrator: check the "+
				"profile, and start an operator, or copy its .authority file as docs/disaster-recovery.md describes"))
	}
	return statuses, nil
}

// sendRecovery authorizes request, and sends it to each replica of statuses unless one of them would refuse it.
func sendRecovery(
	ctx context.Context, call *clientInvocation, action *record.RecoverReferee, statuses replicaStatuses, path string,
) error {
	endpoints := slices.Sorted(maps.Keys(statuses))
	for _, endpoint := range endpoints {
		action.Nonces = append(action.Nonces, statuses[endpoint].GetRecoveryNonce())
	}
	signed, err := authorizeRecovery(ctx, call, action, endpoints, path)
	if err != nil {
		return err
	}
	request := &keyforgev1.RecoverReplicaRequest{Authorization: wire.Encode(signed)}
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

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/statustext"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show who is missing or slow, and what to do",
		Long: "Show who is missing or slow, and what to do.\nThe exit status is 0 if the cluster can issue keys, 3 if " +
			"the referee has no leader, and 1 otherwise.",
		Args: cobra.NoArgs,
	}
	endpoint := cmd.Flags().String("endpoint", "",
		"show the own view of the replica at this `HOST:PORT` of the profile (default: the leader's view)")
	return newRequestCommand(cmd, readTimeout, func(ctx context.Context, call *clientInvocation) error {
		status, err := call.readStatus(ctx, *endpoint)
		if err != nil {
			return err
		}
		switch err := call.printMessage(status, func() string { return formatStatus(status) }); {
		case err != nil || status.GetReady():
			return err
		case status.GetLeader() == "":
			return fmt.Errorf("%w: %s has no leader", client.ErrUnavailable, status.GetReplica())
		default:
			return errors.New("the cluster cannot issue keys now")
		}
	})
}

// readStatus returns the leader's status if endpoint is empty.
func (c *clientInvocation) readStatus(ctx context.Context, endpoint string) (*keyforgev1.GetStatusResponse, error) {
	if endpoint == "" {
		return c.client.GetStatus(ctx)
	}
	index := slices.Index(c.settings.Endpoints, endpoint)
	if index < 0 {
		return nil, command.NewUsageError("--endpoint is %q, expected one of %s", endpoint,
			strings.Join(c.settings.Endpoints, ", "))
	}
	return c.client.GetReplicaStatus(ctx, index)
}

func formatStatus(status *keyforgev1.GetStatusResponse) string {
	var text strings.Builder
	writeRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-14s%s\n", label, fmt.Sprintf(format, arguments...))
	}
	state := "not ready"
	if status.GetReady() {
		state = "ready"
	}
	if status.GetReady() && !statustext.HasCoordinator(status) {
		state = "ready to issue keys, but nothing can sign"
	}
	writeRow("state", "%s, according to %s", state, status.GetReplica())
	writeRow("cluster", "%s, protocol version %d, threshold %d of %d", status.GetClusterId(), status.GetProtocolVersion(),
		status.GetThreshold(), status.GetCommitteeSize())
	writeRow("leader", "%s, term %d", cmp.Or(status.GetLeader(), "none"), status.GetTerm())
	writeRow("ledger", "%s, %s, %s", protocol.FormatCount(status.GetLedgerSize(), "entry", "entries"),
		protocol.FormatCount(status.GetKeyCount(), "key", "keys"),
		protocol.FormatCount(status.GetVerdictCount(), "verdict", "verdicts"))
	if count := status.GetUnpinnedKeyCount(); count > 0 {
		writeRow("", "%s unpinned", protocol.FormatCount(count, "of the keys is", "of the keys are"))
	}
	if count := status.GetUncertifiedEntryCount(); count > 0 {
		writeRow("", "%s not certified yet", protocol.FormatCount(count, "of the entries is", "of the entries are"))
	}
	writeRow("archive", "%s", formatArchive(status))
	writeRow("sessions", "%d open, %d of them disputed; %s queued", status.GetOpenSessionCount(),
		status.GetDisputedSessionCount(), protocol.FormatCount(status.GetQueuedRequestCount(), "request", "requests"))
	writeRow("referees", "%s", formatNodes(status.GetReferees()))
	if status.GetWorkerCount() > 0 {
		writeRow("workers", "%d of %d ready", status.GetReadyWorkerCount(), status.GetWorkerCount())
	}
	writeRow("coordinators", "%s", formatNodes(status.GetCoordinators()))
	namesByState := make(map[keyforgev1.OperatorState][]string)
	for _, operator := range status.GetOperators() {
		namesByState[operator.GetState()] = append(namesByState[operator.GetState()], operator.GetName())
	}
	writeRow("operators", "%d online", len(namesByState[keyforgev1.OperatorState_OPERATOR_STATE_ONLINE]))
	delete(namesByState, keyforgev1.OperatorState_OPERATOR_STATE_ONLINE)
	for _, state := range slices.Sorted(maps.Keys(namesByState)) {
		writeRow("", "%d %s: %s", len(namesByState[state]), statustext.FormatEnum(state),
			protocol.FormatNames(namesByState[state]))
	}
	if slowOperators := listSlowOperators(status.GetOperators()); len(slowOperators) > 0 {
		writeRow("", "slow in this term: %s", protocol.FormatNames(slowOperators))
	}
	if witnesses := statustext.SummarizeWitnesses(status); witnesses.MemberCount > 0 {
		writeRow("witnesses", "%d of %d healthy, %d needed", witnesses.HealthyCount, witnesses.MemberCount,
			status.GetRequiredWitnessCount())
		for _, health := range slices.Sorted(maps.Keys(witnesses.UnhealthyNames)) {
			names := witnesses.UnhealthyNames[health]
			writeRow("", "%d %s: %s", len(names), statustext.FormatEnum(health), protocol.FormatNames(names))
		}
	}
	for _, line := range formatRepairs(status.GetRepairs()) {
		writeRow("repair", "%s", line)
	}
	for _, line := range formatBuilds(status.GetBuilds()) {
		writeRow("build", "%s", line)
	}
	for _, problem := range status.GetProblems() {
		text.WriteString(formatProblem(problem))
	}
	return text.String()
}

// formatRepairs returns one line for each of the repairs with the most remaining keys.
func formatRepairs(repairs []*keyforgev1.RepairProgress) (lines []string) {
	const maxLineCount = 10
	for index, repair := range slices.SortedStableFunc(slices.Values(repairs), func(a, b *keyforgev1.RepairProgress) int {
		return cmp.Compare(b.GetRemainingKeyCount(), a.GetRemainingKeyCount())
	}) {
		if index == maxLineCount {
			return append(lines, fmt.Sprintf("%d more, which --json lists", len(repairs)-index))
		}
		rate := "no recent progress"
		if repair.GetExpectedEndTime() != "" {
			rate = statustext.FormatRepairRate(repair) + " a second, expected to end at " + repair.GetExpectedEndTime()
		}
		lines = append(lines, fmt.Sprintf("%s: %d of %s done, %s", statustext.FormatRepairCause(repair),
			repair.GetTotalKeyCount()-repair.GetRemainingKeyCount(),
			protocol.FormatCount(repair.GetTotalKeyCount(), "key", "keys"), rate))
	}
	return lines
}

func formatArchive(status *keyforgev1.GetStatusResponse) string {
	text := "none follows the ledger"
	if status.GetArchiveSize() > 0 {
		text = protocol.FormatCount(status.GetArchiveSize(), "entry", "entries") + " synced"
	}
	if status.GetRecordedBackupSize() > 0 {
		text += fmt.Sprintf("; the latest recorded backup has %d", status.GetRecordedBackupSize())
	}
	return text
}

// listSlowOperators returns the online operators that dealt late or were excluded, most often first.
func listSlowOperators(operators []*keyforgev1.OperatorStatus) (descriptions []string) {
	for _, operator := range slices.SortedStableFunc(slices.Values(operators),
		func(first, second *keyforgev1.OperatorStatus) int {
			return cmp.Compare(second.GetLateDealingCount()+second.GetExclusionCount(), first.GetLateDealingCount()+
				first.GetExclusionCount())
		}) {
		if operator.GetLateDealingCount()+operator.GetExclusionCount() > 0 &&
			operator.GetState() == keyforgev1.OperatorState_OPERATOR_STATE_ONLINE {
			descriptions = append(descriptions, fmt.Sprintf("%s (%d late, %d excluded)", operator.GetName(),
				operator.GetLateDealingCount(), operator.GetExclusionCount()))
		}
	}
	return descriptions
}

func formatNodes(nodes []*keyforgev1.NodeStatus) string {
	var missing []string
	for _, node := range nodes {
		if !node.GetConnected() {
			missing = append(missing, node.GetName())
		}
	}
	text := fmt.Sprintf("%d of %d connected", len(nodes)-len(missing), len(nodes))
	if len(missing) > 0 {
		text += "; missing: " + protocol.FormatNames(missing)
	}
	return text
}

func formatProblem(problem *keyforgev1.Problem) string {
	text := fmt.Sprintf("%-14s%s\n", "problem", problem.GetDescription())
	if problem.GetNode() != "" {
		text += fmt.Sprintf("%-14s%s, since %s\n", "  where", problem.GetNode(), problem.GetStartTime())
	}
	if problem.GetRemedy() != "" {
		text += fmt.Sprintf("%-14s%s\n", "  what to do", problem.GetRemedy())
	}
	return text
}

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
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/statustext"
)

// maxListedNameCount limits the names on one line of text. --json has all of them.
const maxListedNameCount = 12

func newStatusCommand() *cobra.Command {
	return newRequestCommand(&cobra.Command{
		Use:   "status",
		Short: "Show who is missing or slow, and what to do",
		Long:  "Show who is missing or slow, and what to do.\nThe exit status is 0 if the cluster can issue keys, 3 if the referee has no leader, and 1 otherwise.",
		Args:  cobra.NoArgs,
	}, readTimeout, func(ctx context.Context, call *clientInvocation) error {
		status, err := call.client.GetStatus(ctx)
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

func formatStatus(status *keyforgev1.GetStatusResponse) string {
	var text strings.Builder
	writeRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-14s%s\n", label, fmt.Sprintf(format, arguments...))
	}
	state := "not ready"
	if status.GetReady() {
		state = "ready"
	}
	writeRow("state", "%s, according to %s", state, status.GetReplica())
	writeRow("cluster", "%s, protocol version %d, threshold %d of %d", status.GetClusterId(), status.GetProtocolVersion(), status.GetThreshold(), status.GetCommitteeSize())
	writeRow("leader", "%s, term %d", cmp.Or(status.GetLeader(), "none"), status.GetTerm())
	writeRow("ledger", "%d entries, %d keys, %d verdicts", status.GetLedgerSize(), status.GetKeyCount(), status.GetVerdictCount())
	writeRow("sessions", "%d open, %d of them disputed; %d requests queued", status.GetOpenSessionCount(), status.GetDisputedSessionCount(), status.GetQueuedRequestCount())
	writeRow("referees", "%s", formatNodes(status.GetReferees()))
	writeRow("coordinators", "%s", formatNodes(status.GetCoordinators()))
	namesByState := make(map[keyforgev1.OperatorState][]string)
	for _, operator := range status.GetOperators() {
		namesByState[operator.GetState()] = append(namesByState[operator.GetState()], operator.GetName())
	}
	writeRow("operators", "%d online", len(namesByState[keyforgev1.OperatorState_OPERATOR_STATE_ONLINE]))
	delete(namesByState, keyforgev1.OperatorState_OPERATOR_STATE_ONLINE)
	for _, state := range slices.Sorted(maps.Keys(namesByState)) {
		writeRow("", "%d %s: %s", len(namesByState[state]), statustext.FormatEnum(state), formatNames(namesByState[state]))
	}
	if slowOperators := listSlowOperators(status.GetOperators()); len(slowOperators) > 0 {
		writeRow("", "online but excluded from sessions: %s", formatNames(slowOperators))
	}
	for _, problem := range status.GetProblems() {
		text.WriteString(formatProblem(problem))
	}
	return text.String()
}

// listSlowOperators returns the online operators that missed sessions, most often first.
func listSlowOperators(operators []*keyforgev1.OperatorStatus) (descriptions []string) {
	for _, operator := range slices.SortedStableFunc(slices.Values(operators), func(first, second *keyforgev1.OperatorStatus) int {
		return cmp.Compare(second.GetExclusionCount(), first.GetExclusionCount())
	}) {
		if operator.GetExclusionCount() > 0 && operator.GetState() == keyforgev1.OperatorState_OPERATOR_STATE_ONLINE {
			descriptions = append(descriptions, fmt.Sprintf("%s (%d)", operator.GetName(), operator.GetExclusionCount()))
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
		text += "; missing: " + formatNames(missing)
	}
	return text
}

func formatNames(names []string) string {
	if len(names) > maxListedNameCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNameCount], ", "), len(names)-maxListedNameCount)
	}
	return strings.Join(names, ", ")
}

func formatProblem(problem *keyforgev1.Problem) string {
	text := fmt.Sprintf("%-14s%s\n", "problem", problem.GetDescription())
	if problem.GetRemedy() != "" {
		text += fmt.Sprintf("%-14s%s\n", "  what to do", problem.GetRemedy())
	}
	return text
}

func newSessionCommand() *cobra.Command {
	var vaultID string
	get := newRequestCommand(&cobra.Command{
		Use:   "get {SESSION_ID | --vault VAULT_ID}",
		Short: "Show why a session waits, or how it ended for each member",
		Args: func(cmd *cobra.Command, arguments []string) error {
			if hasVault := cmd.Flags().Changed("vault"); hasVault && len(arguments) > 0 || !hasVault && len(arguments) != 1 {
				return fmt.Errorf("expected either one SESSION_ID or --vault, received %d arguments", len(arguments))
			}
			return nil
		},
	}, readTimeout, func(ctx context.Context, call *clientInvocation) (err error) {
		var session *keyforgev1.Session
		if len(call.arguments) == 0 {
			session, err = call.client.GetVaultSession(ctx, vaultID)
		} else {
			session, err = call.client.GetSession(ctx, call.arguments[0])
		}
		if err != nil {
			return err
		}
		return call.printMessage(session, func() string { return formatSession(session) })
	})
	get.Flags().StringVar(&vaultID, "vault", "", "show the open or latest session of this `VAULT_ID`")
	return newCommandGroup("session", "Inspect key generation sessions", get)
}

func formatSession(session *keyforgev1.Session) string {
	var text strings.Builder
	fmt.Fprintf(&text, "session       %s\nstate         %s", cmp.Or(session.GetSessionId(), "none yet"), statustext.FormatEnum(session.GetState()))
	if session.GetElapsedMs() > 0 {
		fmt.Fprintf(&text, " for %s", time.Duration(session.GetElapsedMs())*time.Millisecond) //nolint:gosec // Far below 2^63.
	}
	if session.GetCoordinator() != "" {
		fmt.Fprintf(&text, ", with %s", session.GetCoordinator())
	}
	fmt.Fprintf(&text, "\nkey           %s, generation %d, attempt %d, threshold %d\n", session.GetCurve(), session.GetGeneration(), session.GetAttempt(), session.GetThreshold())
	namesByState := make(map[keyforgev1.MemberState][]string)
	for _, member := range session.GetMembers() {
		namesByState[member.GetState()] = append(namesByState[member.GetState()], member.GetOperator())
	}
	for _, state := range slices.Sorted(maps.Keys(namesByState)) {
		names, explanation := namesByState[state], statustext.ExplainMemberState(state)
		if explanation != "" {
			explanation = " (" + explanation + ")"
		}
		fmt.Fprintf(&text, "%-14s%d%s: %s\n", statustext.FormatEnum(state), len(names), explanation, strings.Join(names, " "))
	}
	if session.GetProblem() != nil {
		text.WriteString(formatProblem(session.GetProblem()))
	}
	return text.String()
}

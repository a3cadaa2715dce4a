package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/statustext"
)

func newSessionCommand() *cobra.Command {
	var vaultID string
	get := newRequestCommand(&cobra.Command{
		Use:   "get {SESSION_ID | --vault VAULT_ID}",
		Short: "Show why a session waits, or how it ended for each member",
		Args: func(cmd *cobra.Command, arguments []string) error {
			if hasVault := cmd.Flags().Changed("vault"); hasVault && len(arguments) > 0 || !hasVault && len(arguments) != 1 {
				return fmt.Errorf("expected either one SESSION_ID or --vault, received %s",
					protocol.FormatCount(len(arguments), "argument", "arguments"))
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
	fmt.Fprintf(&text, "session       %s\nstate         %s", cmp.Or(session.GetSessionId(), "none yet"),
		statustext.FormatEnum(session.GetState()))
	if session.GetElapsedMs() > 0 {
		//nolint:gosec // Far below 2^63.
		fmt.Fprintf(&text, " for %s", time.Duration(session.GetElapsedMs())*time.Millisecond)
	}
	if session.GetCoordinator() != "" {
		fmt.Fprintf(&text, ", with %s", session.GetCoordinator())
	}
	fmt.Fprintf(&text, "\nkey           %s, generation %d, attempt %d, threshold %d\n", session.GetCurve(),
		session.GetGeneration(), session.GetAttempt(), session.GetThreshold())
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

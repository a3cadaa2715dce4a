package cli

import (
	"io"
	"testing"

	"github.com/spf13/cobra"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func TestIncompleteRequestExitsWithTheStatusOfAnUnknownOutcome(t *testing.T) {
	root := &cobra.Command{Use: "keyforge", RunE: func(*cobra.Command, []string) error {
		return annotateExitStatus(&client.Error{Reason: keyforgev1.Reason_REASON_IN_PROGRESS})
	}}
	if status := command.Execute(t.Context(), root, nil, io.Discard, io.Discard); status != command.ExitUnavailable {
		t.Errorf("the exit status is %d, expected %d", status, command.ExitUnavailable)
	}
}

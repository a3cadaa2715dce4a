package command

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func newTestRoot() *cobra.Command {
	results := map[string]error{
		"ok":      nil,
		"broken":  errors.New("disk failed"),
		"missing": fmt.Errorf("get: %w", WithExitStatus(ExitNotFound, errors.New("no such vault"))),
		"invalid": NewUsageError("bad value %d", 7),
	}
	root, group := &cobra.Command{Use: "program"}, &cobra.Command{Use: "key"}
	group.AddCommand(&cobra.Command{
		Use: "get", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error { return results[arguments[0]] },
	})
	root.AddCommand(group, NewVersionCommand())
	return root
}

func TestExitStatuses(t *testing.T) {
	for _, test := range []struct {
		arguments      string
		expectedStatus int
		expectedText   string
	}{
		{"key get ok", ExitSuccess, ""},
		{"key --help", ExitSuccess, "Usage:"},
		{"help key", ExitSuccess, "Usage:"},
		{"version", ExitSuccess, "program version "},
		{"--version", ExitSuccess, "program version "},
		{"completion bash", ExitSuccess, "bash completion"},
		{"__complete key g", ExitSuccess, "get"},
		{"key get broken", ExitFailure, "program: disk failed"},
		{"key get missing", ExitNotFound, "no such vault"},
		{"key get invalid", ExitUsage, "bad value 7"},
		{"key get", ExitUsage, `Run "program key get --help"`},
		{"key get ok --typo", ExitUsage, "unknown flag: --typo"},
		{"key gte", ExitUsage, "did you mean get?"},
		{"unknown", ExitUsage, `unknown command "unknown"`},
		{"", ExitUsage, "a command is required"},
	} {
		var output bytes.Buffer
		status := Execute(t.Context(), newTestRoot(), strings.Fields(test.arguments), &output, &output)
		if status != test.expectedStatus || !strings.Contains(output.String(), test.expectedText) {
			t.Errorf("%q exited with %d and printed %q; expected %d and %q", test.arguments, status, &output,
				test.expectedStatus, test.expectedText)
		}
	}
}

func TestIntegerFlagsAreDecimal(t *testing.T) {
	for value, expected := range map[string]string{
		"10": "10 10", "010": "10 10", "09": "9 9", "000": "0 0", "0x10": "decimal", "0b1": "decimal", "1_0": "decimal",
		"256": "out of range",
	} {
		root := &cobra.Command{Use: "program"}
		small, signed := root.Flags().Uint8("small", 0, ""), root.PersistentFlags().Int("signed", 0, "")
		root.RunE = func(cmd *cobra.Command, _ []string) error {
			cmd.Print(*small, " ", *signed)
			return nil
		}
		var output bytes.Buffer
		Execute(t.Context(), root, []string{"--signed", value, "--small", value}, &output, &output)
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the output for %q is %q, expected %q", value, &output, expected)
		}
	}
}

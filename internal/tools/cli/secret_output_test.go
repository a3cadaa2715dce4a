package cli

import (
	"context"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// secretPattern matches the base64 body of a PEM key, and the hexadecimal secrets of a node's key file.
var secretPattern = regexp.MustCompile(`[\w+/]{64}`)

// createSecretFiles changes into a stopped cluster's directory, and returns the paths of a PEM key and a key file.
func createSecretFiles(t *testing.T) []string {
	created := protocoltest.Require(cluster.Create(t.TempDir(), cluster.Spec{OperatorCount: 31}))
	t.Chdir(created.Directory)
	t.Setenv(profileVariable, created.GetProfilePath())
	arguments := []string{"spending-key", "create", "spending.pem"}
	if status := Run(t.Context(), arguments, t.Output(), t.Output()); status != 0 {
		t.Fatalf("spending-key create exited with %d", status)
	}
	keyFilePaths, _ := filepath.Glob("*/*/key*") // The pattern is valid.
	return []string{"spending.pem", keyFilePaths[0]}
}

func requireNoSecret(t *testing.T, secret string, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
	defer cancel()
	var output strings.Builder
	Run(ctx, arguments, &output, &output)
	if strings.Contains(output.String(), secret[len(secret)-24:]) {
		t.Errorf("keyforge %.30q printed the secret: %s", arguments, &output)
	}
	return output.String()
}

// listInvocations returns, for each argument and each string flag of cmd and its subcommands, a command line in which
// it has value.
func listInvocations(cmd *cobra.Command, value string) (invocations [][]string) {
	for _, child := range cmd.Commands() {
		invocations = append(invocations, listInvocations(child, value)...)
	}
	if cmd.HasSubCommands() || slices.Contains([]string{"demo", "dev"}, cmd.Name()) {
		return invocations
	}
	base := strings.Fields(cmd.CommandPath())[1:]
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.Annotations[cobra.BashCompOneRequiredFlag] != nil {
			base = append(base, "--"+flag.Name+"=00")
		}
	})
	for _, arguments := range [][]string{{}, {"a"}, {"a", "b"}} {
		if cmd.ValidateArgs(arguments) != nil {
			continue
		}
		for index := range arguments {
			invocations = append(invocations, slices.Concat(base, arguments[:index], []string{value}, arguments[index+1:]))
		}
		cmd.Flags().VisitAll(func(flag *pflag.Flag) {
			if flag.Value.Type() == "string" || flag.Value.Type() == "path" {
				invocations = append(invocations, slices.Concat(base, arguments, []string{"--" + flag.Name, value}))
			}
		})
	}
	return invocations
}

func TestNoCommandPrintsAMisplacedKey(t *testing.T) {
	for _, path := range createSecretFiles(t) {
		content := string(protocoltest.Require(os.ReadFile(path)))
		for _, value := range []string{content, "copy"} {
			for _, arguments := range listInvocations(newRootCommand(), value) {
				if err := os.WriteFile("copy", []byte(content), 0o600); err != nil {
					t.Fatal(err)
				}
				requireNoSecret(t, secretPattern.FindString(content), arguments...)
			}
		}
	}
}

func TestSecretInsteadOfItsPathIsNotPrinted(t *testing.T) {
	content := string(protocoltest.Require(os.ReadFile(createSecretFiles(t)[0])))
	profile := string(protocoltest.Require(os.ReadFile(os.Getenv(profileVariable))))
	body, encoded := secretPattern.FindString(content), base64.StdEncoding.EncodeToString([]byte(content))
	for value, secret := range map[string]string{content: body, body: body, encoded: encoded} {
		requireNoSecret(t, secret, "sign", "vault", "--message", "00", "--spending-key", value)
		requireNoSecret(t, secret, append([]string{"spending-key", "enroll"}, strings.Fields(value)...)...)
		edited := regexp.MustCompile(`(?m)^private_key.*`).ReplaceAllLiteralString(profile,
			fmt.Sprintf("private_key = %q", value))
		if err := os.WriteFile("edited.toml", []byte(edited), 0o600); err != nil {
			t.Fatal(err)
		}
		requireNoSecret(t, secret, "status", "--profile", "edited.toml")
	}
	if output := requireNoSecret(t, body, "spending-key", "enroll", "typo.pem"); !strings.Contains(output, "typo.pem") {
		t.Errorf("the output is %q, expected the missing path", output)
	}
}

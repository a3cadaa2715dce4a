//go:build linux

package e2e

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// tenantShell runs command lines in a directory with one profile per certificate of the tenant "custody".
type tenantShell struct {
	*lifecycle
	directory string
}

func (s *tenantShell) getPath(name string) string { return filepath.Join(s.directory, name) }

// newCommand uses the administrator's profile, unless commandLine names another.
func (s *tenantShell) newCommand(commandLine string) *exec.Cmd {
	process := exec.CommandContext(s.ctx, programs.Keyforge, strings.Fields(commandLine)...)
	process.Dir, process.Env = s.directory, append(os.Environ(), "KEYFORGE_PROFILE="+s.GetProfilePath())
	return process
}

// requireOutput requires a failure if expectedText starts with "error: ".
func (s *tenantShell) requireOutput(commandLine, expectedText string) string {
	s.Helper()
	output, err := s.newCommand(commandLine).CombinedOutput()
	expectedText, expectsError := strings.CutPrefix(expectedText, "error: ")
	if (err != nil) != expectsError || !strings.Contains(string(output), expectedText) {
		s.Fatalf("keyforge %.200s printed %q with error %v, expected %q", commandLine, output, err, expectedText)
	}
	return string(output)
}

// runWithOfflineKey carries the command's request to `sign-request`, and its signature back.
func (s *tenantShell) runWithOfflineKey(commandLine, expectedDescription string) string {
	s.Helper()
	process, output := s.newCommand(commandLine+" --recovery-key recovery.pem.pub"), new(strings.Builder)
	process.Stdout = output
	input := protocoltest.Require(process.StdinPipe())
	prompts := bufio.NewReader(protocoltest.Require(process.StderrPipe()))
	requireNoError(s.T, process.Start())
	var prompt string
	for !strings.Contains(prompt, "--recovery-key FILE") {
		line, err := prompts.ReadString('\n')
		prompt += line
		if err != nil {
			s.Fatalf("keyforge %s ended with %v after %q", commandLine, process.Wait(), prompt)
		}
	}
	signRequest := regexp.MustCompile(`spending-key sign-request \w+`).FindString(prompt) + " --recovery-key recovery.pem"
	s.requireOutput(signRequest, "error: "+expectedDescription) // Nobody confirms it.
	offline := s.newCommand(signRequest)
	offline.Stdin, offline.Stdout, offline.Env = strings.NewReader("yes\n"), input, []string{}
	requireNoError(s.T, offline.Run())
	remaining, _ := io.ReadAll(prompts) // Only for the message below.
	if err := process.Wait(); err != nil {
		s.Fatalf("keyforge %s: %v: %s", commandLine, err, remaining)
	}
	return output.String()
}

func (s *tenantShell) createProfile(name string) {
	s.requireOutput("credentials create "+name, "")
	profile := protocoltest.Require(config.LoadProfile(s.GetProfilePath()))
	text := "genesis = '" + profile.Genesis + "'\nendpoints = ['" + strings.Join(profile.Endpoints, "', '") + "']\n" +
		strings.ReplaceAll("certificate = 'N.crt'\nprivate_key = 'N.key'\ncheckpoint_file = 'N.checkpoint'\n", "N", name)
	requireNoError(s.T, os.WriteFile(s.getPath(name+".toml"), []byte(text), 0o600))
}

// startThief signs with the leaked files until stop. Once isLockedOut is set, a new request must fail.
func (s *tenantShell) startThief(isLockedOut *atomic.Bool) (stop func()) {
	thief := protocoltest.Require(client.Open(s.getPath("leaked.toml")))
	leakedKey := protocoltest.Require(identity.ReadSpendingKey(s.getPath("leaked.pem")))
	sign := func() error {
		_, err := thief.Sign(s.ctx, "vault", []byte("pay the thief"), leakedKey, client.SignOptions{})
		return err
	}
	requireNoError(s.T, sign())
	ctx, cancel := context.WithCancel(s.ctx)
	var workers sync.WaitGroup
	for range 4 {
		workers.Go(func() {
			for ctx.Err() == nil {
				if mustFail := isLockedOut.Load(); sign() == nil && mustFail {
					s.Error("the leaked key signed after its replacement")
					return
				}
			}
		})
	}
	stop = sync.OnceFunc(func() {
		cancel()
		workers.Wait()
		requireNoError(s.T, thief.Close())
	})
	s.Cleanup(stop)
	return stop
}

// The steps are those of docs/leaked-key.md.
func TestTenantRecoversFromALeakWithTheRecoveryKeyAlone(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	s := &tenantShell{newLifecycle(ctx, t, c), t.TempDir()}
	const signLeaked = "sign vault --message 00 --spending-key leaked.pem"
	const signNext = "sign vault --message 00 --spending-key next.pem --profile next.toml"
	for _, name := range []string{"leaked", "next", "recovery", "thief"} {
		s.requireOutput("spending-key create "+name+".pem", "")
	}
	s.createProfile("leaked")
	s.requireOutput("admin add-tenant custody leaked.crt", "")
	s.requireOutput("spending-key enroll leaked.pem --recovery-key recovery.pem.pub --profile leaked.toml", "recovery ")
	s.requireOutput("key create vault --profile leaked.toml", "pinned        true")
	key := protocoltest.Require(runKeyforge[*client.Key](ctx, "key", "get", "vault", "--profile",
		s.getPath("leaked.toml")))
	requireValidShares(t, ctx, c, key) // Outcomes reach operators in batches, and one later exports without the referee.
	s.requireOutput("referee backup --output archive", "")

	stopLoad, isLockedOut := s.startLoad(), new(atomic.Bool)
	stopThief := s.startThief(isLockedOut)
	for commandLine, expectedText := range map[string]string{
		"spending-key enroll thief.pem --spending-key leaked.pem":                       "--recovery-key",
		"spending-key enroll thief.pem --recovery-key leaked.pem":                       "is not the recovery key",
		"spending-key authorize-export vault --spending-key leaked.pem":                 "is not the recovery key",
		"key close vault --confirm " + key.PublicKey.String():                           "--recovery-key",
		"key close vault --recovery-key leaked.pem --confirm " + key.PublicKey.String(): "--recovery-key",
	} {
		s.requireOutput(commandLine+" --profile leaked.toml", "error: "+expectedText)
	}

	s.runWithOfflineKey("spending-key enroll next.pem --profile leaked.toml", `spending key of tenant "custody"`)
	isLockedOut.Store(true)
	s.requireOutput(signLeaked+" --profile leaked.toml", "error: not the current spending key")
	s.createProfile("next")
	s.requireOutput("admin revoke-tenant custody --certificate leaked.crt", "")
	s.requireOutput("spending-key enroll next.pem --recovery-key recovery.pem --profile leaked.toml", "recovery ")
	s.requireOutput("admin add-tenant custody next.crt", "")
	s.requireOutput("spending-key enroll next.pem --recovery-key recovery.pem.pub --profile next.toml", "recovery ")
	s.requireOutput(signNext, "signature")
	s.requireOutput(signLeaked+" --profile next.toml", "error: not the current spending key")
	s.requireOutput("key reshare vault --profile next.toml", "error: --spending-key")
	s.requireOutput("key reshare vault --spending-key next.pem --profile next.toml", "pinned        true")
	stopThief()
	stopLoad()

	referees := c.ListNodes(cluster.RoleReferee)
	requireNoError(t, c.KillNodes(referees))
	export := "share export " + key.PublicKey.String() + " --config " + c.ListNodes(cluster.RoleOperator)[0].Config
	granted := s.runWithOfflineKey("spending-key authorize-export vault --profile next.toml --public-key "+
		key.PublicKey.String(), "export their shares")
	s.requireOutput(export+" "+regexp.MustCompile(`--grant \w+`).FindString(granted), "share  ")
	for _, node := range referees {
		requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
	}
	s.requireOutput("referee restore archive --config "+referees[0].Config, "")
	requireNoError(t, c.RestartNodes(referees))
	waitForOutput(t, ctx, c, "31 of 31 operators responded", "referee", "recover", "--from-backup")
	s.requireOutput("referee recover --from-backup --accept-loss", "")
	requireNoError(t, errors.Join(c.WaitUntilReady(ctx, referees), os.Remove(s.getPath("next.checkpoint.state")),
		os.Remove(s.getPath("leaked.checkpoint.state"))))
	s.requireOutput(signLeaked+" --profile leaked.toml", "error: revoked")
	s.requireOutput(signLeaked+" --profile next.toml", "error: not the current spending key")
	s.requireOutput(signNext, "signature")
	s.requireOutput(export, "error: authorize-export")
	s.runWithOfflineKey("key close vault --profile next.toml --confirm "+key.PublicKey.String(), "close the vault")
	s.requireOutput("key get vault --profile next.toml", "closing")
}

//go:build linux

package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/audit"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// fileDamages return the new content of a file, or nil to remove it.
var fileDamages = map[string]func(content []byte) []byte{
	"missing":   func([]byte) []byte { return nil },
	"emptied":   func([]byte) []byte { return []byte{} },
	"truncated": func(content []byte) []byte { return content[:len(content)/2] },
	"one bit": func(content []byte) []byte {
		if content = slices.Clone(content); len(content) > 0 {
			content[len(content)/2] ^= 1
		}
		return content
	},
}

var fileNumberPattern = regexp.MustCompile(`\d{6}`)

// damageFixture is a stopped node, its files, and the keys that they hold.
type damageFixture struct {
	*localcluster.Cluster
	node          *cluster.Node
	contentByPath map[string][]byte
	keys          []*client.Key
	// checkRewrite, if set, returns an error until the running node has written the damaged file again.
	checkRewrite func() error
}

func (f *damageFixture) createKeys(t *testing.T, ctx context.Context, count int) {
	for range count {
		key, err := f.Administrator.CreateKey(ctx, fmt.Sprint("vault-", len(f.keys)), client.CreateOptions{})
		requireNoError(t, err)
		f.keys = append(f.keys, key)
	}
}

// prepareFiles leaves keys in tables, in blob files and in write-ahead logs.
func (f *damageFixture) prepareFiles(t *testing.T, ctx context.Context, keyCounts ...int) {
	for _, keyCount := range keyCounts {
		process := replaceProcess(t, ctx, f.Cluster, f.node)
		waitUntilSuccess(t, ctx, func() error { return f.node.CheckReadiness(ctx) })
		f.createKeys(t, ctx, keyCount)
		requireValidShares(t, ctx, f.Cluster, f.keys...)
		requireNoError(t, f.checkAnswers(t, ctx))
		requireNoError(t, errors.Join(process.Process.Signal(unix.SIGTERM), process.Wait()))
	}
	f.contentByPath = make(map[string][]byte)
	// The other nodes have read the shared genesis file at their start.
	for _, root := range []string{f.node.DataDirectory, f.node.KeyFile,
		filepath.Join(f.Directory, cluster.GenesisFileName)} {
		requireNoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				f.contentByPath[path], err = os.ReadFile(path)
			}
			return err
		}))
	}
}

// selectFiles returns the oldest and the newest file of each kind in each directory.
func (f *damageFixture) selectFiles(t *testing.T, expectedKinds ...string) (paths []string) {
	pathsByKind := make(map[string][]string)
	for path := range f.contentByPath {
		kind := filepath.Base(filepath.Dir(path)) + "/" + fileNumberPattern.ReplaceAllString(filepath.Base(path), "N")
		pathsByKind[kind] = append(pathsByKind[kind], path)
	}
	for _, kind := range expectedKinds {
		if pathsByKind[kind] == nil {
			t.Fatalf("no file is of kind %s, only %v", kind, pathsByKind)
		}
	}
	for _, candidates := range pathsByKind {
		paths = append(paths, slices.Min(candidates), slices.Max(candidates))
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// restoreFiles writes the saved files, but damagedContent to damagedPath.
func (f *damageFixture) restoreFiles(t *testing.T, damagedPath string, damagedContent []byte) {
	requireNoError(t, errors.Join(os.RemoveAll(f.node.DataDirectory), os.RemoveAll(f.node.KeyFile),
		os.RemoveAll(damagedPath)))
	for path, content := range f.contentByPath {
		requireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		if path == damagedPath {
			content = damagedContent
		}
		if content != nil {
			requireNoError(t, os.WriteFile(path, content, 0o600))
		}
	}
}

// checkAnswers asks only the node. A wrong answer fails the test, and the lack of one is the result.
func (f *damageFixture) checkAnswers(t *testing.T, ctx context.Context) error {
	if f.node.Role == cluster.RoleOperator {
		return f.checkShares(t, ctx)
	}
	settings, err := client.LoadProfile(f.GetProfilePath())
	requireNoError(t, err)
	settings.Endpoints, settings.CheckpointFile = settings.Endpoints[:1], ""
	direct, err := client.New(settings)
	requireNoError(t, err)
	defer direct.Close()
	for _, key := range f.keys {
		read, err := direct.GetKey(ctx, key.VaultID)
		if err != nil && ctx.Err() != nil {
			return err
		}
		if err != nil || !reflect.DeepEqual(read.Commitments, key.Commitments) {
			t.Fatalf("the read of %s has error %v, or another key", key.VaultID, err)
		}
	}
	return direct.BackUpReferee(ctx, io.Discard) // It reads every record.
}

func (f *damageFixture) checkShares(t *testing.T, ctx context.Context) error {
	shareAudit := audit.ShareAudit{Keys: f.keys, StallTimeout: testTimeout,
		Operators: map[string]audit.ShareSource{f.node.Name: control.NewClient(f.node.DataDirectory)}}
	result, err := shareAudit.Run(ctx)
	if err == nil && (len(result.Violations) > 0 || result.ValidShareCount != len(f.keys)) {
		t.Fatalf("share audit %+v, expected %d valid shares", result, len(f.keys))
	}
	return err
}

// requireStopOrAnswers starts the node, which must either name the file at path and exit, or answer correctly.
func (f *damageFixture) requireStopOrAnswers(t *testing.T, path string) (hasStopped bool) {
	ctx := newTestContext(t)
	process := replaceProcess(t, ctx, f.Cluster, f.node)
	running, cancel := context.WithCancel(ctx)
	exited := make(chan struct{})
	go func() {
		_ = process.Wait() // The exit status is checked below.
		cancel()
		close(exited)
	}()
	defer func() {
		_ = process.Process.Kill() // Fails if the process has exited.
		<-exited
	}()
	isCorrect := false
	waitUntilSuccess(t, ctx, func() error {
		err := f.node.CheckReadiness(running)
		if err == nil {
			err = f.checkAnswers(t, running)
		}
		if err == nil && f.checkRewrite != nil {
			err = f.checkRewrite()
		}
		if isCorrect = err == nil; running.Err() != nil {
			return ctx.Err()
		}
		return err
	})
	if isCorrect {
		return false
	}
	<-exited
	output, name := process.output.String(), filepath.Base(path)
	expectedText := strings.TrimSuffix(strings.TrimSuffix(name, ".sst"), ".blob") // Pebble names the number.
	if strings.HasPrefix(name, "marker.") {
		expectedText = strings.Join(strings.Split(name, ".")[:2], ".")
	} else if _, err := os.Stat(path); err != nil && filepath.Ext(name) == ".log" {
		expectedText = ".log" // No file lists the names of the write-ahead logs.
	}
	message := output[max(strings.LastIndex(output, "keyforge: "), strings.LastIndex(output, "ERROR"), 0):]
	if process.ProcessState.ExitCode() != command.ExitFailure || !strings.Contains(message, expectedText) ||
		!strings.Contains(message, filepath.Dir(path)) {
		t.Errorf("the node ended with %v, expected exit status 1 and %s; output:\n%s", process.ProcessState, path, output)
	}
	return true
}

func TestEveryDamagedFileStopsItsNodeOrChangesNoAnswer(t *testing.T) {
	t.Parallel()
	for role, expectedKinds := range map[cluster.Role][]string{
		cluster.RoleReferee:  {"state/N.log", "state/N.sst", "state/N.blob", "state/MANIFEST-N", "log/N.log", "log/N.sst"},
		cluster.RoleOperator: {"database/N.log", "database/N.sst", "database/MANIFEST-N"},
	} {
		t.Run(string(role), func(t *testing.T) {
			acquireClusterSlot(t)
			ctx, c := startCluster(t)
			f := &damageFixture{Cluster: c, node: c.ListNodes(role)[0]}
			f.prepareFiles(t, ctx, 5, 60) // 60 keys fill the first memtable of a replica.
			stopCount, answerCount := 0, 0
			for _, path := range f.selectFiles(t, expectedKinds...) {
				for name, damage := range fileDamages {
					content := damage(f.contentByPath[path])
					if content != nil && bytes.Equal(content, f.contentByPath[path]) {
						continue // The file is empty.
					}
					t.Run(filepath.Base(filepath.Dir(path))+"/"+filepath.Base(path)+"/"+name, func(t *testing.T) {
						f.restoreFiles(t, path, content)
						if f.requireStopOrAnswers(t, path) {
							stopCount++
						} else {
							answerCount++
						}
					})
				}
			}
			t.Logf("the node stopped %d times, and answered correctly %d times", stopCount, answerCount)
			ctx = newTestContext(t)
			f.restoreFiles(t, "", nil)
			restartNode(t, ctx, c, f.node)
			f.createKeys(t, ctx, 1)
			requireValidShares(t, ctx, c, f.keys...)
			requireNoVerdicts(t, ctx, c)
		})
	}
}

func TestDamagedAuthorityFileStopsItsNodeOrIsWrittenAgain(t *testing.T) {
	t.Parallel()
	for _, role := range []cluster.Role{cluster.RoleReferee, cluster.RoleOperator} {
		t.Run(string(role), func(t *testing.T) {
			acquireClusterSlot(t)
			ctx, c := startCluster(t)
			f := &damageFixture{Cluster: c, node: c.ListNodes(role)[0]}
			requireNoError(t, newLifecycle(ctx, t, c).runAdmin("replace-vrf-key"))
			path := getAuthorityPath(f.node)
			var expected []byte
			waitUntilSuccess(t, ctx, func() (err error) {
				expected, err = os.ReadFile(path)
				return err
			})
			f.prepareFiles(t, ctx, 1)
			f.contentByPath[path] = expected
			f.checkRewrite = func() error { // An operator can be ready before it receives the authority changes.
				content, err := os.ReadFile(path)
				if err == nil && !bytes.Equal(content, expected) {
					return fmt.Errorf("the node answered, and %s holds %q, expected %q", path, content, expected)
				}
				return err
			}
			for name, damage := range fileDamages {
				t.Run(name, func(t *testing.T) {
					f.restoreFiles(t, path, damage(expected))
					f.requireStopOrAnswers(t, path)
				})
			}
		})
	}
}

// recoverWithLostAddress recovers c from a backup with an address at which moved accepts no link.
func recoverWithLostAddress(t *testing.T, ctx context.Context, c *localcluster.Cluster, moved *cluster.Node) {
	referees, path := c.ListNodes(cluster.RoleReferee), filepath.Join(t.TempDir(), "backup")
	requireNoError(t, newLifecycle(ctx, t, c).runAdmin("set-address", moved.Name, moved.TelemetryAddress,
		"--api-address", moved.APIAddress))
	requireNoError(t, os.WriteFile(path, protocoltest.Require(runProgram(ctx, programs.Keyforge, "referee", "backup",
		"--profile", c.GetProfilePath())), 0o600))
	requireNoError(t, c.KillNodes(c.Nodes))
	for _, node := range referees {
		requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
	}
	requireNoError(t, c.RestartNodes(append(c.ListNodes(cluster.RoleOperator), c.ListNodes(cluster.RoleCoordinator)...)))
	newLifecycle(ctx, t, c).recoverWithoutLoss(path)
	requireNoError(t, c.WaitUntilReady(ctx, c.Nodes))
}

func TestDamagedAddressFileChangesNoAnswerAndIsWrittenAgain(t *testing.T) {
	t.Parallel()
	for _, role := range []cluster.Role{cluster.RoleReferee, cluster.RoleOperator} {
		t.Run(string(role), func(t *testing.T) {
			acquireClusterSlot(t)
			ctx, c := startCluster(t)
			moved := c.ListNodes(cluster.RoleReferee)[4]
			recoverWithLostAddress(t, ctx, c, moved)
			f := &damageFixture{Cluster: c, node: c.ListNodes(role)[0]}
			path := filepath.Join(filepath.Dir(f.node.KeyFile), f.node.Name+".addresses")
			f.checkRewrite = func() error {
				var stored map[string]struct{ Recorded, Configured string }
				content, err := os.ReadFile(path)
				if err != nil || json.Unmarshal(content, &stored) != nil || stored[moved.Name].Configured != moved.Address ||
					stored[moved.Name].Recorded != moved.TelemetryAddress {
					return fmt.Errorf("%s holds %q, expected both addresses of %s; error: %w", path, content, moved.Name, err)
				}
				return nil
			}
			waitUntilSuccess(t, ctx, f.checkRewrite)
			f.prepareFiles(t, ctx, 1)
			f.contentByPath[path] = protocoltest.Require(os.ReadFile(path))
			for name, damage := range fileDamages {
				t.Run(name, func(t *testing.T) {
					f.restoreFiles(t, path, damage(f.contentByPath[path]))
					f.requireStopOrAnswers(t, path)
				})
			}
		})
	}
}

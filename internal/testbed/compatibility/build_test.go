//go:build linux

package compatibility

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	testbedcli "github.com/fuller-keyforge/keyforge/internal/testbed/cli"
	"github.com/fuller-keyforge/keyforge/internal/tools/cli"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// build is a directory with keyforge, keyforge-testbed and keyforge-verify.
type build string

func (b build) getPath(program string) string { return filepath.Join(string(b), program) }

var currentBuild build

// TestMain lets this test binary run as keyforge and keyforge-testbed, so that a change to either
// invalidates the cached test result.
func TestMain(m *testing.M) {
	switch filepath.Base(os.Args[0]) {
	case "keyforge":
		command.RunMain(cli.Run)
	case "keyforge-testbed":
		command.RunMain(testbedcli.Run)
	}
	directory, err := os.MkdirTemp("", "keyforge-compatibility-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	currentBuild = build(directory)
	m.Run()
}

var installCurrentBuild = sync.OnceValue(func() error {
	compiler := exec.Command("go", "build", "-buildvcs=false", "-o", string(currentBuild),
		"github.com/fuller-keyforge/keyforge/cmd/keyforge-verify")
	if output, err := compiler.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", compiler, err, output)
	}
	// A symbolic link would not do, because "keyforge dev" starts its nodes by the resolved name of its executable.
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	content, err := os.ReadFile(executable)
	return errors.Join(err, os.WriteFile(currentBuild.getPath("keyforge"), content, 0o700),
		os.Link(currentBuild.getPath("keyforge"), currentBuild.getPath("keyforge-testbed")))
})

// getPreviousBuild returns the programs of the previous release.
func getPreviousBuild(t *testing.T) build {
	const variable = "PREVIOUS_RELEASE_DIRECTORY"
	directory := os.Getenv(variable)
	if directory == "" {
		t.Skipf("set %s=$(scripts/build-previous-release)", variable)
	}
	if !filepath.IsAbs(directory) {
		t.Fatalf("%s is %q, expected an absolute path", variable, directory)
	}
	return build(directory)
}

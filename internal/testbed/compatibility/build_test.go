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

// release is a commit, and the variable that names the directory that scripts/build-previous-release prints for it.
type release struct {
	commit, variable string
	latestVersion    int
}

var (
	version3Release = release{"cb8afe3", "PREVIOUS_RELEASE_DIRECTORY", 3}
	version4Release = release{"36c4681", "VERSION4_RELEASE_DIRECTORY", 4}
	version5Release = release{"c5569bf2", "VERSION5_RELEASE_DIRECTORY", 5}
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
	executable, err := os.Executable()
	return errors.Join(err, os.Symlink(executable, currentBuild.getPath("keyforge")),
		os.Symlink(executable, currentBuild.getPath("keyforge-testbed")))
})

func getReleasedBuild(t *testing.T) build { return version3Release.getBuild(t) }

func (r release) getBuild(t *testing.T) build {
	directory := os.Getenv(r.variable)
	if directory == "" {
		t.Skipf("set %s=$(scripts/build-previous-release %s)", r.variable, r.commit)
	}
	if !filepath.IsAbs(directory) {
		t.Fatalf("%s is %q, expected an absolute path", r.variable, directory)
	}
	return build(directory)
}

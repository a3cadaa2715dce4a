package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// sdkProgram surrounds the example of docs/api.md.
const sdkProgram = `package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	_ "github.com/fuller-keyforge/keyforge/verify"
)

func main() {
	if err := runExample(context.Background(), os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func runExample(ctx context.Context, profilePath string) error {
`

// RELEASE_DIRECTORY may name an unpacked release archive. The default is the part of it that scripts/copy-sdk writes.
func TestProgramBuildsAgainstTheReleaseAlone(t *testing.T) {
	const page = "docs/api.md"
	s, release := newShell(t), os.Getenv("RELEASE_DIRECTORY")
	if release == "" {
		script, err := filepath.Abs(filepath.Join(repositoryRoot, "scripts/copy-sdk"))
		s.requireNoError(err)
		release = filepath.Join(s.directory, "release")
		s.runScript(script + " " + release)
	}
	s.requireNoError(os.Mkdir(filepath.Join(s.directory, "program"), 0o700))
	s.requireNoError(os.WriteFile(filepath.Join(s.directory, "program/main.go"),
		[]byte(sdkProgram+s.findExample(page, "client.Open")+"return nil\n}\n"), 0o600))
	s.runScript(`export GOMODCACHE=$PWD/empty-cache GOFLAGS='-modcacherw -trimpath' GOPROXY=off GOTOOLCHAIN=local
		RELEASE=` + release + `; cd program; go mod init example` + "\n" + s.findExample(page, "go mod edit"))
	defer s.startServers("keyforge dev --dir cluster --operators 31")()
	if output := s.runScript("program/example cluster/client.toml"); !regexp.MustCompile(`^[0-9a-f]{64} \[operator-`).
		MatchString(output) {
		t.Errorf("the program printed %q, expected a key and its committee", output)
	}
}

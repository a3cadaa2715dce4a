//go:build mutants

package simulation

import (
	"bufio"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// mutantSeedCount is the number of seeds within which a mutant must fail. The unchanged source must pass them.
const mutantSeedCount = "1000"

func TestEachMutantFailsASeed(t *testing.T) {
	for name, m := range mutants {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			arguments := append([]string{"simulate", "--seeds", mutantSeedCount}, strings.Fields(m.flags)...)
			simulate := exec.CommandContext(ctx, m.buildProgram(t), arguments...)
			lines := bufio.NewScanner(protocoltest.Require(simulate.StderrPipe()))
			if err := simulate.Start(); err != nil {
				t.Fatal(err)
			}
			isDetected := false
			for !isDetected && lines.Scan() {
				if strings.HasPrefix(lines.Text(), "violation: ") {
					isDetected = strings.Contains(lines.Text(), m.violation)
					t.Log(lines.Text())
				}
			}
			cancel()
			if err := simulate.Wait(); !isDetected {
				t.Fatalf("%s seeds ended with error %v, expected a violation with %q", mutantSeedCount, err, m.violation)
			}
		})
	}
}

// writeOverlay returns the path of a file for the -overlay flag of go.
func (m mutant) writeOverlay(t *testing.T) string {
	directory := t.TempDir()
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(directory, name)
		protocoltest.Require(0, os.WriteFile(path, content, 0o600))
		return path
	}
	path, content := m.applyToSource(t)
	overlay := map[string]map[string]string{"Replace": {path: writeFile("mutant.go", []byte(content))}}
	return writeFile("overlay.json", protocoltest.Require(json.Marshal(overlay)))
}

// buildProgram returns the path of keyforge-testbed with the mutation.
func (m mutant) buildProgram(t *testing.T) string {
	program := filepath.Join(t.TempDir(), "keyforge-testbed")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-overlay", m.writeOverlay(t),
		"-o", program, "../../../cmd/keyforge-testbed").CombinedOutput(); err != nil {
		t.Fatalf("the build failed with %v:\n%s", err, output)
	}
	return program
}

//go:build linux

package compatibility

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// Its genesis precedes protocol version 4, so operators copy an admission only after the selection of a later one.
func TestUpgradedClusterTransfersAndAttestsLinks(t *testing.T) {
	f := version3Cluster.openCopy(t)
	f.upgradeCluster()
	f.enrollCredentials()

	// The configuration is that of another operator, without its telemetry port.
	other := f.stored.operators[0]
	settings := regexp.MustCompile(`(?m)^(name = '`+other+`'|key_file.*|data_directory.*|\[telemetry\]|listen.*)$`).
		ReplaceAll(f.readFile("operators/"+other+"/config.toml"), nil)
	f.writeFile("template.toml", []byte(strings.ReplaceAll(string(settings), "../../", "")))
	f.requireOutput("operator", "init", "--name", "later", "--failure-domain", "later", "--dir", "later", "--template",
		"template.toml")
	f.requireOutput("admin", "admit", "later/later.join.json")
	const configPath = "later/operators/later/config.toml"
	command := exec.Command(currentBuild.getPath("keyforge"), "operator", "run", "--config", configPath)
	command.Dir = f.Directory
	process, err := cluster.StartProcess(&cluster.Node{Name: "later"}, command)
	f.requireNoError(err)
	defer func() { f.requireNoError(process.Stop()) }()
	f.waitUntil("the admitted operator is ready", func() bool {
		return decodeJSON[operatorStatus](f, f.waitForOutput("operator", "status", "--json", "--config", configPath)).Ready
	})

	f.requireOutput("spending-key", "create", "next.pem")
	// With too few attestations the command fails, and it writes a note if it has requested none.
	notes, err := f.runProgram("sh", "-c", `exec "$0" "$@" 2>&1 >/dev/null`, currentBuild.getPath("keyforge"),
		"spending-key", "enroll", "next.pem", "--recovery-key", recoveryKeyName)
	if err != nil || len(notes) > 0 {
		t.Errorf("the replacement noted %q with error %v, expected neither", notes, err)
	}
}

//go:build linux

package compatibility

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/storage/objectstore/objectstoretest"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestBothReleasesExtendAndRestoreABucket(t *testing.T) {
	const location = "s3://" + objectstoretest.BucketName + "/archive"
	previous := getPreviousBuild(t)
	f := version6Cluster.openCopy(t)
	server := objectstoretest.StartServer(t)
	runCommand := func(program build, arguments ...string) string {
		process := exec.CommandContext(t.Context(), program.getPath("keyforge"), append([]string{"referee"}, arguments...)...)
		process.Dir = f.Directory
		process.Env = slices.DeleteFunc(os.Environ(), func(text string) bool { return strings.HasPrefix(text, "AWS_") })
		for name, value := range server.GetVariables() {
			process.Env = append(process.Env, name+"="+value)
		}
		output, err := process.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", process, err, output)
		}
		return string(output)
	}
	f.startReadyNodes(previous, f.listActiveNodes()...)
	builds, config := []build{previous, currentBuild}, f.ListNodes(cluster.RoleReferee)[0].Config
	for round, writer := range slices.Repeat(builds, 2) {
		f.runKeyCommand("create", fmt.Sprint("bucket-", round))
		output := runCommand(writer, "backup", "--output", location, "--replay-directory", t.TempDir(), "--no-record",
			"--profile", f.GetProfilePath())
		_, counts, _ := strings.Cut(output, "is verified: ")
		entryCount, _, _ := strings.Cut(counts, " ")
		for _, reader := range builds {
			if report := runCommand(reader, "verify-backup", location, "--config", config); !strings.Contains(report,
				"is valid: "+entryCount+" ledger entries") {
				t.Fatalf("after %s has printed %q, %s prints %q", writer, output, reader, report)
			}
		}
	}
	f.destroyReplicas()
	for index, reader := range builds {
		runCommand(reader, "restore", location, "--config", f.ListNodes(cluster.RoleReferee)[index].Config)
	}
}

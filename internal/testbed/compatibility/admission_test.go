//go:build linux

package compatibility

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestBoundAdmissionNamesTheReleaseThatRefusesIt(t *testing.T) {
	released := version4Release.getBuild(t)
	f := openVersion4Archive(t)
	f.startReadyNodes(released, f.listNames(cluster.RoleReferee, cluster.RoleCoordinator)...)
	f.startReadyNodes(released, f.listVersion4Operators()...)
	f.requireOutput("credentials", "create", "successor")
	f.requireOutput("admin", "change-administrators", "--add", "successor=successor.crt")
	f.requireOutput("operator", "init", "--name", "added", "--failure-domain", "added", "--dir", "added")
	admission := []string{"admin", "admit", "added/added.join.json"}
	const expected = "a replica runs release 36c4681 or an earlier one"
	if _, err := f.runKeyforge(admission...); !strings.Contains(fmt.Sprint(err), expected) {
		t.Fatalf("the admission returned %v, expected %q", err, expected)
	}
	for _, name := range f.listNames(cluster.RoleReferee) {
		f.stopNodes(name)
		f.startReadyNodes(currentBuild, name)
	}
	f.requireOutput(admission...)
}

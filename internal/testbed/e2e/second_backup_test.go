//go:build linux

package e2e

import (
	"path/filepath"
	"testing"
)

func TestBackupIsReportedAsRecordedOnlyOnceItCounts(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, directory := newLifecycle(ctx, t, c), t.TempDir()
	archivistProfile := l.addArchivist()
	requireNoError(t, l.runAdmin("rotate-pool"))
	l.waitForBackupRequest()
	requireBackupResult := func(name, profile, expectedText string) {
		t.Helper()
		l.requireOutput(true, []string{"referee", "backup", "--json", "--output", filepath.Join(directory, name),
			"--profile", profile}, expectedText)
	}
	requireBackupResult("first", c.GetProfilePath(), `"recorded":false`)
	l.requireOutput(true, []string{"referee", "backup", "--output", filepath.Join(directory, "first"), "--profile",
		c.GetProfilePath()}, "Erasures count 0 of them")
	requireBackupResult("second", archivistProfile, `"recorded":true`)
}

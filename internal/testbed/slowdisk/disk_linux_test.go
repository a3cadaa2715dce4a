package slowdisk

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// TestMain also acts as the launcher, and as a program that syncs one file.
func TestMain(m *testing.M) {
	switch os.Args[len(os.Args)-1] {
	case "launch":
		panic(ExecuteProgram([]string{os.Args[0], os.Args[1], "sync"}))
	case "sync":
		file, err := os.Create(os.Args[1])
		if err == nil {
			err = file.Sync()
		}
		if err != nil {
			panic(err)
		}
	default:
		m.Run()
	}
}

func TestDiskDelaysAndReleasesSyncs(t *testing.T) {
	disk, err := NewDisk()
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	const delay = 300 * time.Millisecond
	requireDelayedSync := func(startTime time.Time) {
		t.Helper()
		command := exec.CommandContext(t.Context(), os.Args[0], filepath.Join(t.TempDir(), "file"), "launch")
		command.ExtraFiles = []*os.File{disk.LauncherSocket}
		if output, err := command.CombinedOutput(); err != nil || time.Since(startTime) < delay {
			t.Fatalf("error %v after %v, expected success after at least %v: %s",
				err, time.Since(startTime), delay, output)
		}
	}
	remove := disk.AddDelay(delay)
	requireDelayedSync(time.Now())
	remove()

	startTime := time.Now()
	time.AfterFunc(delay, disk.AddDelay(time.Hour))
	requireDelayedSync(startTime)
}

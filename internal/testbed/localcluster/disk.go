package localcluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/testbed/usage"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

const (
	oldDisksName     = "old-disks"
	stopPollInterval = 200 * time.Microsecond
)

// listDirectories returns the node's data directory and, for an operator, its witness store.
func listDirectories(node *cluster.Node) []string {
	if node.Role == cluster.RoleOperator {
		return []string{node.DataDirectory, config.GetDefaultWitnessDirectory(node.DataDirectory)}
	}
	return []string{node.DataDirectory}
}

func (c *Cluster) getOldDiskPath(node *cluster.Node, directory string) string {
	return c.getWorkPath(oldDisksName, node.Name, filepath.Base(directory))
}

// SaveOldDisk copies the node's directories for ReplaceDisk. It pauses the node meanwhile, so
// that the copy is a state that a crash could have left.
func (c *Cluster) SaveOldDisk(node *cluster.Node) error {
	resume, err := c.PauseNode(node)
	if err == nil {
		for process := c.supervisor.GetProcess(node); process.IsRunning(); time.Sleep(stopPollInterval) {
			if isStopped, _ := usage.IsStopped(process.PID); isStopped { // It fails once the process has exited.
				break
			}
		}
		for _, directory := range listDirectories(node) {
			destination := c.getOldDiskPath(node, directory)
			err = errors.Join(err, os.RemoveAll(destination), copyDirectory(directory, destination))
		}
	}
	if err = errors.Join(err, resume()); err != nil {
		return fmt.Errorf("copy the data directory of %s: %w", node.Name, err)
	}
	return nil
}

// ReplaceDisk gives a killed node empty directories, or the copies from SaveOldDisk.
func (c *Cluster) ReplaceDisk(node *cluster.Node, disk scenario.Disk) error {
	if !disk.IsDamaged() {
		return nil
	}
	for _, directory := range listDirectories(node) {
		err := errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700))
		if err == nil && disk == scenario.Old {
			err = copyDirectory(c.getOldDiskPath(node, directory), directory)
		}
		if err != nil {
			return fmt.Errorf("give %s an %s disk: %w", node.Name, disk, err)
		}
	}
	return nil
}

// copyDirectory copies directories and regular files, and skips sockets.
func copyDirectory(source, destination string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		from, to := filepath.Join(source, name), filepath.Join(destination, name)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(to, 0o700)
		case entry.Type().IsRegular():
			return copyFile(from, to)
		}
		return nil
	})
}

func copyFile(source, destination string) error {
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := os.OpenFile(destination, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, input)
	return errors.Join(err, output.Close())
}

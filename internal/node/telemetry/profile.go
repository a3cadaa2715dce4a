package telemetry

import (
	"errors"
	"os"
	"path/filepath"
	"runtime/pprof"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// startProfiling starts a CPU profile in directory/name.cpu.pprof. The returned function completes
// it and writes directory/name.heap.pprof.
func startProfiling(directory, name string) (stop func() error, err error) {
	if err := fileio.CreateDirectory(directory, 0o755); err != nil {
		return nil, err
	}
	prefix := filepath.Join(directory, filepath.Base(name))
	cpuFile, err := fileio.OpenFile(prefix+".cpu.pprof", os.O_WRONLY|os.O_TRUNC, 0o644)
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(cpuFile); err != nil {
		return nil, errors.Join(err, cpuFile.Close())
	}
	return func() error {
		pprof.StopCPUProfile()
		return errors.Join(cpuFile.Close(), writeHeapProfile(prefix+".heap.pprof"))
	}, nil
}

func writeHeapProfile(path string) error {
	file, err := fileio.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(pprof.WriteHeapProfile(file), file.Close())
}

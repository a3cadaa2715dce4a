package archive_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
)

// Each read of a directory allocates every name, so the allocations count those reads.
func TestCheckReadsADirectoryOnce(t *testing.T) {
	const fileCount, maxAllocationsPerFile = 5000, 2
	f := newFixture()
	directory, _ := createDirectory(t, f)
	countAllocations := func() float64 {
		return testing.AllocsPerRun(1, func() {
			requireNoError(t, openDirectory(f, directory).CheckPages(t.Context(), f.GetView(), &archive.CheckProgress{}))
		})
	}
	baseCount := countAllocations()
	for index := range fileCount {
		requireNoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint("other-", index)), nil, 0o600))
	}
	if count := countAllocations() - baseCount; count > maxAllocationsPerFile*fileCount {
		t.Errorf("%d more files take %.0f more allocations, expected at most %d each", fileCount, count,
			maxAllocationsPerFile)
	}
}

package recovery

import (
	"cmp"
	"context"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	replicawitness "github.com/fuller-keyforge/keyforge/internal/replica/referee/witness"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// CopyDisk adds the entries of a stopped replica's disk to rebuilder, as far as they are known to be witnessed. Later
// ones may belong to a branch that nobody has acknowledged. witnessed is the boundary that the replica has stored.
// A partial state counts as empty.
func CopyDisk(
	ctx context.Context, disk replication.Storage, witnessed segment.Boundary, rebuilder *ledger.Rebuilder,
) error {
	if isPartial, err := disk.HasPartialState(); isPartial || err != nil {
		return err
	}
	view, err := ledger.LoadHistory(disk.State, rebuilder.GetView().Genesis)
	if err != nil {
		return err
	}
	endSize, err := findTrustedSize(disk, view, witnessed)
	for size := rebuilder.GetView().Size; size < endSize && err == nil; size = rebuilder.GetView().Size {
		var copied *log.Segment
		if copied, err = query.ReadStoredSegment(disk.State, size, endSize, ledger.SegmentBytes); err != nil {
			break
		}
		if len(copied.Entries) == 0 {
			return fmt.Errorf("the disk lacks ledger index %d", size)
		}
		if err = rebuilder.AddSegment(copied); err == nil {
			err = ctx.Err()
		}
	}
	return err
}

// FindKeptSize follows a refused restore of rebuilt. It returns the size of the ledger on disk if the last resort
// should continue from that, because it has a later term, or the same term and at least as many entries, or else 0.
// Entries that contradict rebuilt count only if the replica knows that they were witnessed.
func FindKeptSize(disk replication.Storage, rebuilt *ledger.View) (uint64, error) {
	if isPartial, err := disk.HasPartialState(); isPartial || err != nil {
		return 0, err
	}
	view, err := ledger.LoadHistory(disk.State, rebuilt.Genesis)
	if err != nil {
		return 0, err
	}
	if cmp.Or(cmp.Compare(view.GetTerm(), rebuilt.GetTerm()), cmp.Compare(view.Size, rebuilt.Size)) < 0 {
		return 0, nil
	}
	isExtension, err := containsBoundary(view, segment.NewBoundary(rebuilt.ComputeCheckpoint()))
	if isExtension || view.GetTerm() > rebuilt.GetTerm() || err != nil {
		return view.Size, err
	}
	if hasOwnBranch, err := hasOtherTrustedEntries(disk, view, rebuilt); !hasOwnBranch {
		return 0, err
	}
	return view.Size, nil
}

// hasOtherTrustedEntries reports whether rebuilt lacks any entry of the disk's view that is known to be witnessed.
func hasOtherTrustedEntries(disk replication.Storage, view, rebuilt *ledger.View) (bool, error) {
	witnessed, err := replicawitness.ReadStoredPrefix(disk.Log)
	if err != nil {
		return false, err
	}
	size, err := findTrustedSize(disk, view, witnessed.Boundary)
	if err != nil {
		return false, err
	}
	trusted, err := view.ComputePrefixCheckpoint(size)
	if err != nil {
		return false, err
	}
	isContained, err := containsBoundary(rebuilt, segment.NewBoundary(trusted))
	return !isContained && err == nil, err
}

// findTrustedSize returns the largest prefix of view that the replica or an earlier restore has found to be witnessed.
func findTrustedSize(disk replication.Storage, view *ledger.View, witnessed segment.Boundary) (uint64, error) {
	marker, err := ReadMarker(disk)
	if err != nil {
		return 0, err
	}
	size := uint64(1)
	if isContained, err := containsBoundary(view, marker.Ledger); err != nil {
		return 0, err
	} else if isContained {
		size = max(size, marker.CertifiedSize)
	}
	// The entries before a last resort may contradict acknowledged ones, so they count only together with its record.
	baseSize := view.GetWitnessBaseSize()
	if view.GetLatestLoss().Index == baseSize && witnessed.Size <= baseSize {
		return size, nil
	}
	size = max(size, baseSize)
	isContained, err := containsBoundary(view, witnessed)
	if isContained {
		size = max(size, witnessed.Size)
	}
	return size, err
}

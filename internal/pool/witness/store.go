package witness

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/storage/filedir"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// Limits are the sizes of a store, in bytes.
type Limits struct {
	// MaxSize is the total size beyond which the oldest files are deleted.
	MaxSize int64
	// FileSize is the size at which the next file starts. A listing reads one file at a time into memory.
	FileSize int64
}

// DefaultLimits apply to every operator.
var DefaultLimits = Limits{MaxSize: 1 << 30, FileSize: 4 << 20}

type logFile struct {
	sequence uint32
	size     int64
}

// store is a witness's log of pieces. It keeps no index of them in memory. It is not safe for concurrent use, and must
// be loaded again after a failed write.
type store struct {
	directory filedir.Directory
	owner     owner
	limits    Limits

	// files are in ascending order. Unless isDamaged is set, the last one receives the next frames.
	files []logFile
	// lastSequence is the highest sequence number that has been used.
	lastSequence   uint32
	lastFileMaxEnd uint64
	// state is the result of replaying the log. It is durable if isPrepared is set.
	state storeState
	// deletedPosition is an upper bound of the positions of the deleted pieces.
	deletedPosition segment.Position
	// oldestPosition is the earliest start of a piece, including deleted ones, or nil.
	oldestPosition *segment.Position

	// The remaining fields describe what loadStore has found.
	// olderFilesEnd is an upper bound of the positions of the pieces before the last recentFileCount files.
	olderFilesEnd segment.Position
	hasWatermark  bool
	syncedEnd     location
	// recoveredProgress includes the frames that follow an invalid one.
	recoveredProgress progress
	// tornSequence is that of a last file whose creation was interrupted, or 0.
	tornSequence uint32
	// isDamaged is set until a new file follows the damaged ones.
	isDamaged bool
	// isPrepared is set once the torn tail is removed and the rest is synced.
	isPrepared bool
}

// getFirstPosition returns the value for message.WitnessState.
func (s *store) getFirstPosition() *segment.Position {
	if s.state.anchor == nil {
		return nil
	}
	anchored := segment.Position{Term: s.state.anchor.term, Index: s.state.anchor.checkpoint.Size}
	return new(getLaterPosition(anchored, s.deletedPosition))
}

// getRetainedPosition returns the value for message.HeadReport.
func (s *store) getRetainedPosition() *segment.Position {
	first := s.getFirstPosition()
	if s.oldestPosition == nil || first != nil && first.Compare(*s.oldestPosition) < 0 {
		return first
	}
	return new(getLaterPosition(*s.oldestPosition, s.deletedPosition))
}

func (s *store) updateOldestPosition(header *segment.Header) {
	start := segment.Position{Term: header.Term, Index: header.Start.Size}
	if s.oldestPosition == nil || start.Compare(*s.oldestPosition) < 0 {
		s.oldestPosition = &start
	}
}

func (s *store) computeSize() (size int64) {
	for _, file := range s.files {
		size += file.size
	}
	return size
}

// prepareFiles finishes loadStore. A killed process can leave frames that are valid but not synced.
func (s *store) prepareFiles() error {
	if !s.hasWatermark && !s.isDamaged { // Log files without a watermark count as damaged.
		if err := s.writeWatermark(0, kv.Sync); err != nil {
			return err
		}
	}
	if s.tornSequence != 0 {
		if err := s.directory.RemoveFile(getLogFileName(s.tornSequence)); err != nil {
			return err
		}
	}
	if len(s.files) > 0 {
		last := s.files[len(s.files)-1]
		if err := s.directory.TruncateFile(getLogFileName(last.sequence), last.size); err != nil {
			return err
		}
	}
	s.isPrepared = true
	return nil
}

// appendBatch makes pieces and state durable, with one sync unless it starts a file or the term. The progress of state
// must include that of the store and of pieces.
func (s *store) appendBatch(pieces []*storedPiece, state storeState) error {
	if !s.isPrepared {
		if err := s.prepareFiles(); err != nil {
			return err
		}
	}
	start, buffer, maxEnd := s.startBatch()
	replayed := s.state
	for _, piece := range pieces {
		buffer = appendFrame(buffer, start, piece)
		replayed.mergeProgress(getSegmentProgress(&piece.header.Header))
		maxEnd = max(maxEnd, piece.header.End.Size)
		s.updateOldestPosition(&piece.header.Header)
	}
	if replayed != state || len(pieces) == 0 {
		buffer = appendFrame(buffer, start, &state)
	}
	name := getLogFileName(start.getSequence())
	if err := s.directory.WriteFile(name, start.getOffset(), buffer, kv.Sync); err != nil {
		// After a failed sync the kernel can serve frames that never reach the disk, which loadStore must not continue.
		// If they remain, the watermark later reveals their loss.
		_ = s.directory.TruncateFile(name, start.getOffset())
		return err
	}
	if start.getOffset() == 0 {
		s.files, s.lastSequence = append(s.files, logFile{sequence: start.getSequence()}), start.getSequence()
	}
	s.files[len(s.files)-1].size += int64(len(buffer))
	// Both copies of a term are synced, so that a power loss and a damaged frame together do not undo a fence.
	durability := kv.Durability(state.term != s.state.term || s.isDamaged)
	s.state, s.lastFileMaxEnd, s.isDamaged = state, maxEnd, false
	if err := s.writeWatermark(start+location(len(buffer)), durability); err != nil {
		return err
	}
	return s.deleteOldestFiles()
}

// startBatch returns where the next frames go, the header if that starts a file, and the largest end in that file.
func (s *store) startBatch() (start location, buffer []byte, maxEnd uint64) {
	var last logFile
	if len(s.files) > 0 {
		last = s.files[len(s.files)-1]
		if last.size < s.limits.FileSize && !s.isDamaged {
			return newLocation(last.sequence, last.size), nil, s.lastFileMaxEnd
		}
	}
	start = newLocation(s.lastSequence+1, 0)
	return start, appendFrame(nil, start, &fileHeader{owner: s.owner, state: s.state, previousSize: uint64(last.size),
		previousMaxEnd: s.lastFileMaxEnd}), 0
}

func (s *store) writeWatermark(syncedEnd location, durability kv.Durability) error {
	sector := make([]byte, watermarkFileSize)
	appendFrame(sector[:0], 0, &watermark{owner: s.owner, syncedEnd: syncedEnd, progress: s.state.progress})
	return s.directory.WriteFile(watermarkFileName, 0, sector, durability)
}

// deleteOldestFiles needs no record of a deletion, because the header of the oldest remaining file implies it.
func (s *store) deleteOldestFiles() error {
	for len(s.files) > 1 && s.computeSize() > s.limits.MaxSize {
		s.deletedPosition = getLaterPosition(s.deletedPosition, s.findPositionBefore(1))
		if err := s.directory.RemoveFile(getLogFileName(s.files[0].sequence)); err != nil {
			return err
		}
		s.files = s.files[1:]
	}
	return nil
}

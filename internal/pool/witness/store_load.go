package witness

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/storage/filedir"
)

// errForeignStore is wrapped by the error for the store of another operator or cluster.
var errForeignStore = errors.New("move that directory away, or set witness_directory")

// loadStore reads the watermark, and the first and the last log file. It writes nothing, so it succeeds on a
// full disk.
//
// Invalid frames after the last one that is known to be synced are a torn tail, and were never acknowledged. Any other
// loss is damage, which may include the latest pieces, so the store drops its anchor and denies nothing.
func loadStore(directory filedir.Directory, expectedOwner owner, limits Limits) (*store, error) {
	sizes, err := directory.ListFiles()
	if err != nil {
		return nil, err
	}
	s := &store{directory: directory, owner: expectedOwner, limits: limits}
	for name, size := range sizes {
		if sequence, isLogFile := parseLogFileName(name); isLogFile {
			s.files = append(s.files, logFile{sequence, size})
		}
	}
	slices.SortFunc(s.files, func(a, b logFile) int { return cmp.Compare(a.sequence, b.sequence) })
	if _, exists := sizes[watermarkFileName]; exists {
		if err := s.loadWatermark(); err != nil {
			return nil, err
		}
	}
	s.isDamaged = !s.hasWatermark && len(s.files) > 0
	s.lastSequence = s.syncedEnd.getSequence()
	if err := s.loadLastFile(); err != nil {
		return nil, err
	}
	if s.isDamaged {
		s.state.anchor, s.lastFileMaxEnd = nil, math.MaxUint64
		s.state.mergeProgress(s.recoveredProgress)
	}
	s.deletedPosition = s.findPositionBefore(0)
	s.olderFilesEnd = s.findPositionBefore(max(0, len(s.files)-recentFileCount))
	s.loadOldestPosition()
	return s, nil
}

func (s *store) loadWatermark() error {
	data, err := s.directory.ReadFile(watermarkFileName, 0, watermarkFileSize)
	if err != nil {
		return err
	}
	parsed, _ := parseFrame(data, 0)
	stored, isValid := parsed.value.(*watermark)
	if !isValid {
		return nil
	}
	s.hasWatermark, s.syncedEnd, s.state.progress = true, stored.syncedEnd, stored.progress
	return s.checkOwner(stored.owner)
}

func (s *store) checkOwner(stored owner) error {
	if stored != s.owner {
		return fmt.Errorf("the witness store belongs to key %s in cluster %s, expected key %s in cluster %s: %w",
			stored.signingKey, stored.clusterID, s.owner.signingKey, s.owner.clusterID, errForeignStore)
	}
	return nil
}

// loadLastFile replays the last file that has a valid header, and any later ones. Unless the store is damaged, it
// reduces files to the valid frames.
func (s *store) loadLastFile() error {
	var validEnd location
	for index, file := range slices.Backward(s.files) {
		validSize, syncedSize, err := s.replayFile(file)
		if err != nil {
			return err
		}
		if index < len(s.files)-1 { // A file is synced before the next one is created.
			syncedSize = max(file.size, 1)
		}
		s.isDamaged = s.isDamaged || validSize < syncedSize
		s.lastSequence = max(s.lastSequence, file.sequence)
		if validSize > 0 {
			validEnd = newLocation(file.sequence, validSize)
			break
		}
	}
	if s.isDamaged = s.isDamaged || validEnd < s.syncedEnd; s.isDamaged {
		return nil
	}
	if last := len(s.files) - 1; last >= 0 && s.files[last].sequence != validEnd.getSequence() {
		s.tornSequence, s.files = s.files[last].sequence, s.files[:last]
	}
	if len(s.files) > 0 {
		s.files[len(s.files)-1].size = validEnd.getOffset()
	}
	s.lastSequence = validEnd.getSequence()
	return nil
}

// replayFile applies the frames of file to the state. It returns the size of the valid prefix, and the largest size
// that a frame reports as synced.
func (s *store) replayFile(file logFile) (validSize, syncedSize int64, err error) {
	data, err := s.directory.ReadFile(getLogFileName(file.sequence), 0, file.size)
	if err != nil {
		return 0, 0, err
	}
	for parsed := range iterateFrames(data, newLocation(file.sequence, 0)) {
		syncedSize = max(syncedSize, parsed.syncedSize)
		var state storeState
		switch value := parsed.value.(type) {
		case *fileHeader:
			if err := s.checkOwner(value.owner); err != nil {
				return 0, 0, err
			}
			state = value.state
		case *storeState:
			state = *value
		case *storedPiece:
			state = storeState{getSegmentProgress(&value.header.Header), s.state.anchor}
			s.lastFileMaxEnd = max(s.lastFileMaxEnd, value.header.End.Size)
		}
		s.recoveredProgress.mergeProgress(state.progress)
		if parsed.start.getOffset() == validSize {
			validSize, s.state.anchor = parsed.end.getOffset(), state.anchor
			s.state.mergeProgress(state.progress)
		}
	}
	return validSize, syncedSize, nil
}

// loadOldestPosition ignores a read error, because the position affects only the status.
func (s *store) loadOldestPosition() {
	if len(s.files) == 0 {
		return
	}
	data, _ := s.directory.ReadFile(getLogFileName(s.files[0].sequence), 0, s.files[0].size)
	for parsed := range iterateFrames(data, newLocation(s.files[0].sequence, 0)) {
		if stored, isPiece := parsed.value.(*storedPiece); isPiece {
			s.updateOldestPosition(&stored.header.Header)
		}
	}
}

// readFileHeader returns nil if the header is unreadable.
func (s *store) readFileHeader(sequence uint32) *fileHeader {
	data, err := s.directory.ReadFile(getLogFileName(sequence), 0, maxFileHeaderSize)
	if err != nil {
		return nil
	}
	parsed, _ := parseFrame(data, newLocation(sequence, 0))
	header, _ := parsed.value.(*fileHeader)
	return header
}

// findPositionBefore returns an upper bound of the positions of all pieces that were written before files[index].
func (s *store) findPositionBefore(index int) segment.Position {
	for _, file := range s.files[index:] {
		if header := s.readFileHeader(file.sequence); header != nil {
			return header.state.lastPosition
		}
	}
	return s.state.lastPosition
}

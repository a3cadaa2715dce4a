package witness

import (
	"math"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// listHeaders returns the next page, which reads at most one file. It raises the page's first position past whatever it
// cannot read.
func (s *store) listHeaders(request *message.HeaderListRequest) *message.HeaderList {
	page := &message.HeaderList{Request: *request, WitnessState: message.WitnessState{Term: s.state.term,
		Head: s.state.head}}
	if request.Term != s.state.term || !s.isPrepared {
		page.IsComplete = true
		return page
	}
	page.FirstPosition = s.getFirstPosition()
	cursor := location(request.Cursor)
	for index, file := range s.files {
		if file.sequence < cursor.getSequence() {
			continue
		}
		if cursor != 0 && file.sequence > cursor.getSequence() { // The cursor's file is missing.
			s.excludePiecesBefore(index, page)
		}
		cursor = max(cursor, newLocation(file.sequence, 0))
		size, maxEnd := s.describeFile(index)
		if maxEnd > request.StartIndex && cursor.getOffset() < size {
			page.NextCursor = uint64(s.listFile(index, cursor, size, page))
			return page
		}
		cursor = newLocation(file.sequence+1, 0)
	}
	page.IsComplete = true
	return page
}

// describeFile returns the size that files[index] must have, and an upper bound of the ends in it. If the header of the
// next file is unreadable, the size is one that the file lacks, because nothing shows that it is complete.
func (s *store) describeFile(index int) (size int64, maxEnd uint64) {
	file := s.files[index]
	if index == len(s.files)-1 {
		return file.size, s.lastFileMaxEnd
	}
	if next := s.readFileHeader(file.sequence + 1); next != nil {
		return int64(next.previousSize), next.previousMaxEnd
	}
	return file.size + 1, math.MaxUint64
}

// listFile adds the headers of files[index] from start to size, and returns the cursor of the next page.
func (s *store) listFile(index int, start location, size int64, page *message.HeaderList) location {
	sequence := s.files[index].sequence
	// A failed read returns no frames, and thus counts as damage.
	data, _ := s.directory.ReadFile(getLogFileName(sequence), start.getOffset(), size-start.getOffset())
	validEnd := start
	for parsed := range iterateFrames(data, start) {
		if parsed.start != validEnd {
			s.excludePiecesBefore(index+1, page)
		}
		validEnd = parsed.end
		if stored, isPiece := parsed.value.(*storedPiece); isPiece && stored.header.End.Size > page.Request.StartIndex {
			page.Headers = append(page.Headers, message.ListedHeader{Header: stored.header, Location: uint64(parsed.start)})
		}
		if len(page.Headers) == message.MaxListedHeaderCount {
			return validEnd
		}
	}
	if validEnd.getOffset() != size {
		s.excludePiecesBefore(index+1, page)
	}
	return newLocation(sequence+1, 0)
}

// excludePiecesBefore makes page deny no piece that was written before files[index].
func (s *store) excludePiecesBefore(index int, page *message.HeaderList) {
	if page.FirstPosition != nil {
		page.FirstPosition = new(getLaterPosition(*page.FirstPosition, s.findPositionBefore(index)))
	}
}

// readChunk returns a chunk without TotalSize if no valid piece is at the location.
func (s *store) readChunk(request *message.PieceRequest) *message.PieceChunk {
	chunk, at := &message.PieceChunk{PieceRequest: *request}, location(request.Location)
	name := getLogFileName(at.getSequence())
	data, err := s.directory.ReadFile(name, at.getOffset(), frameHeaderSize)
	if err == nil {
		data, err = s.directory.ReadFile(name, at.getOffset(), parseFrameSize(data, at))
	}
	parsed, _ := parseFrame(data, at)
	if stored, isPiece := parsed.value.(*storedPiece); err == nil && isPiece {
		encoded := wire.Encode(&stored.piece)
		start := min(int(request.Offset), len(encoded))
		chunk.TotalSize = uint32(len(encoded))
		chunk.Data = slices.Clone(encoded[start:min(start+message.PieceChunkSize, len(encoded))])
	}
	return chunk
}

package apiserver

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const (
	streamBlockSize = 64 << 10
	// retainedBlockCount covers the caller's flow control window and the blocks that are being written.
	retainedBlockCount = apilink.StreamWindowSize/streamBlockSize + 4
	// finishedStreamShareDivisor derives streamTable.finishedMemoryLimit from the shared limit of the memoryBudget.
	finishedStreamShareDivisor = 4
)

var errOffsetNotRetained = errors.New("the offset is outside the retained part of the stream")

// resumableStream is a response whose handler outlives the connection. See journal/stream-resumption.md.
type resumableStream struct {
	id       string
	response *http.Response
	// memory covers blocks.
	memory *reservation
	// completeSize is 0 until the last byte has been written, which does not show that the caller has received it.
	completeSize atomic.Uint64

	// streamTable.mutex guards these two. reader is the request that is being served, or nil.
	reader      *http.ResponseController
	expiryTimer *time.Timer

	mutex sync.Mutex
	// blocks holds the last bytes that were read from response, from startOffset on. Only the final one is short.
	blocks      [][]byte
	startOffset uint64
	endOffset   uint64
	err         error
}

// isFinished requires streamTable.mutex.
func (s *resumableStream) isFinished() bool { return s.reader == nil && s.completeSize.Load() > 0 }

// readBlock returns the bytes from offset to the end of their block.
func (s *resumableStream) readBlock(offset uint64) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if offset == s.endOffset && s.err == nil {
		block := bytes.NewBuffer(make([]byte, 0, streamBlockSize+bytes.MinRead))
		_, s.err = io.CopyN(block, s.response.Body, streamBlockSize)
		s.blocks, s.endOffset = append(s.blocks, block.Bytes()), s.endOffset+uint64(block.Len())
		if len(s.blocks) > retainedBlockCount {
			s.blocks, s.startOffset = slices.Delete(s.blocks, 0, 1), s.startOffset+streamBlockSize
		}
		if s.err != nil {
			s.memory.shrinkTo(len(s.blocks) * streamBlockSize)
		}
	}
	switch {
	case offset < s.startOffset || offset > s.endOffset:
		return nil, errOffsetNotRetained
	case offset == s.endOffset:
		return nil, s.err
	}
	return s.blocks[(offset-s.startOffset)/streamBlockSize][offset%streamBlockSize:], nil
}

// streamTable holds each caller's resumable streams, oldest first. The zero value is empty.
type streamTable struct {
	// finishedMemoryLimit bounds the memory of all streams that were written completely.
	finishedMemoryLimit int

	mutex           sync.Mutex
	streamsByCaller map[signature.PublicKey][]*resumableStream
}

// selectDiscardable returns the stream without a reader whose loss costs least: the smallest that was written
// completely, or else the oldest. It returns nil if all have readers.
func selectDiscardable(streams []*resumableStream) (selected *resumableStream) {
	getCost := func(s *resumableStream) uint64 { return cmp.Or(s.completeSize.Load(), math.MaxUint64) }
	for _, stream := range streams {
		if stream.reader == nil && (selected == nil || getCost(stream) < getCost(selected)) {
			selected = stream
		}
	}
	return selected
}

// addStream discards one of the caller's streams if it has as many as it may read at once.
func (t *streamTable) addStream(key signature.PublicKey, stream *resumableStream) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.streamsByCaller == nil {
		t.streamsByCaller = make(map[signature.PublicKey][]*resumableStream)
	}
	if streams := t.streamsByCaller[key]; len(streams) >= requestClasses[classBulk].maxCount {
		if selected := selectDiscardable(streams); selected != nil {
			t.discardStream(key, selected)
		}
	}
	t.streamsByCaller[key] = append(t.streamsByCaller[key], stream)
}

// discardStream requires t.mutex.
func (t *streamTable) discardStream(key signature.PublicKey, stream *resumableStream) {
	stream.expiryTimer.Stop()
	_ = stream.response.Body.Close()
	stream.memory.releaseMemory()
	t.streamsByCaller[key] = slices.DeleteFunc(t.streamsByCaller[key],
		func(s *resumableStream) bool { return s == stream })
}

// attachReader returns nil for an unknown id. It ends the previous request, whose connection may be half-open.
func (t *streamTable) attachReader(
	key signature.PublicKey, id string, reader *http.ResponseController,
) *resumableStream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, stream := range t.streamsByCaller[key] {
		if stream.id == id {
			if stream.reader != nil {
				_ = stream.reader.SetWriteDeadline(time.Unix(1, 0)) // Fails only if the connection is closed.
			}
			stream.reader = reader
			return stream
		}
	}
	return nil
}

func (t *streamTable) detachReader(key signature.PublicKey, stream *resumableStream, reader *http.ResponseController) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if stream.reader != reader {
		return
	}
	stream.reader = nil
	if stream.expiryTimer != nil {
		stream.expiryTimer.Stop()
	}
	stream.expiryTimer = time.AfterFunc(apilink.StreamRetention, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if stream.reader == nil {
			t.discardStream(key, stream)
		}
	})
	t.limitFinishedStreams()
}

// limitFinishedStreams enforces finishedMemoryLimit. It discards the oldest finished streams of the callers that
// hold the most, so that one caller cannot displace another's only stream. It requires t.mutex.
func (t *streamTable) limitFinishedStreams() {
	for {
		var largestKey signature.PublicKey
		totalSize, largestSize := 0, 0
		for key, streams := range t.streamsByCaller {
			size := 0
			for _, stream := range streams {
				if stream.isFinished() {
					size += stream.memory.getSize()
				}
			}
			if totalSize += size; size > largestSize {
				largestKey, largestSize = key, size
			}
		}
		if totalSize <= t.finishedMemoryLimit {
			return
		}
		streams := t.streamsByCaller[largestKey]
		t.discardStream(largestKey, streams[slices.IndexFunc(streams, (*resumableStream).isFinished)])
	}
}

// openStream starts the handler of request, independently of its connection.
func (c localClient) openStream(request *http.Request, reader *http.ResponseController) (*resumableStream, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	detached := request.Clone(context.WithoutCancel(request.Context()))
	detached.Body = io.NopCloser(bytes.NewReader(body))
	stream := &resumableStream{id: rand.Text(), reader: reader}
	if stream.memory, err = c.memory.reserveMemory(getCallMemory(request.Context()).key,
		retainedBlockCount*streamBlockSize); err != nil {
		return nil, err
	}
	if stream.response, err = c.Do(detached); err != nil { //nolint:bodyclose // discardStream closes it.
		stream.memory.releaseMemory()
		return nil, err
	}
	c.streams.addStream(getCaller(request.Context()).key, stream)
	return stream, nil
}

func (c localClient) serveResumableStream(response http.ResponseWriter, request *http.Request) {
	key, reader := getCaller(request.Context()).key, http.NewResponseController(response)
	response.Header().Set(apilink.StreamReplicaHeader, strconv.Itoa(c.ownIndex))
	offset, err := strconv.ParseUint(request.Header.Get(apilink.StreamOffsetHeader), 10, 64)
	if err != nil {
		http.Error(response, apilink.StreamOffsetHeader+" is not a number of bytes", http.StatusBadRequest)
		return
	}
	var stream *resumableStream
	if id := request.Header.Get(apilink.StreamIDHeader); id != "" {
		stream = c.streams.attachReader(key, id, reader)
	} else if stream, err = c.openStream(request, reader); err != nil {
		if refused, isRefusal := errors.AsType[*refusal.Error](err); isRefusal {
			_ = connect.NewErrorWriter().Write(response, request, encodeRefusal(refused)) // The client has disconnected.
			return
		}
		panic(http.ErrAbortHandler)
	}
	if stream == nil {
		http.Error(response, "this replica has no stream with this "+apilink.StreamIDHeader, http.StatusGone)
		return
	}
	defer c.streams.detachReader(key, stream, reader)
	block, err := stream.readBlock(offset)
	if errors.Is(err, errOffsetNotRetained) {
		http.Error(response, err.Error(), http.StatusGone)
		return
	}
	maps.Copy(response.Header(), stream.response.Header)
	response.Header().Set(apilink.StreamIDHeader, stream.id)
	response.WriteHeader(stream.response.StatusCode)
	for err == nil {
		if _, err = response.Write(block); err == nil {
			offset += uint64(len(block))
			block, err = stream.readBlock(offset)
		}
	}
	if !errors.Is(err, io.EOF) {
		panic(http.ErrAbortHandler)
	}
	stream.completeSize.Store(offset)
}

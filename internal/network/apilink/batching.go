package apilink

import (
	"net"
	"runtime"
	"sync"
)

// maxBatchSize is the size of a batch from which Write waits for the socket.
const maxBatchSize = 64 << 10

var batchPool = sync.Pool{New: func() any { return new([]byte) }}

// BatchingConn merges the writes that happen before a goroutine sends them. net/http flushes each part of an
// HTTP/2 call separately, and a packet costs a replica as much as a signature. See journal/replica-profile.md.
//
// Close discards unsent bytes. That suits only HTTP/2, where closing a connection is not the end of a response.
type BatchingConn struct {
	net.Conn

	mutex      sync.Mutex
	batchTaken sync.Cond
	isBatching bool
	isSending  bool
	batch      *[]byte // nil if empty
	sendError  error
}

// NewBatchingConn returns a connection that writes directly until StartBatching.
func NewBatchingConn(conn net.Conn) *BatchingConn {
	c := &BatchingConn{Conn: conn}
	c.batchTaken.L = &c.mutex
	return c
}

// StartBatching may be called repeatedly.
func (c *BatchingConn) StartBatching() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isBatching = true
}

// Write implements net.Conn for one caller at a time. A write deadline applies to the batch in progress.
func (c *BatchingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	if !c.isBatching {
		c.mutex.Unlock()
		return c.Conn.Write(data)
	}
	defer c.mutex.Unlock()
	for c.sendError == nil && c.batch != nil && len(*c.batch) >= maxBatchSize {
		c.batchTaken.Wait()
	}
	if c.sendError != nil {
		return 0, c.sendError
	}
	if c.batch == nil {
		c.batch = batchPool.Get().(*[]byte)
	}
	*c.batch = append(*c.batch, data...)
	if !c.isSending {
		c.isSending = true
		go c.sendBatches()
	}
	return len(data), nil
}

func (c *BatchingConn) sendBatches() {
	for {
		runtime.Gosched() // Other runnable goroutines add their frames first.
		batch := c.takeBatch()
		if batch == nil {
			return
		}
		_, err := c.Conn.Write(*batch)
		*batch = (*batch)[:0]
		batchPool.Put(batch)
		if err != nil {
			c.failWrites(err)
			return
		}
	}
}

// takeBatch returns nil if nothing is left to send. The next Write then starts another goroutine.
func (c *BatchingConn) takeBatch() *[]byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batch := c.batch
	c.batch, c.isSending = nil, batch != nil
	c.batchTaken.Broadcast()
	return batch
}

// failWrites also closes the connection, so that its reader fails without another Write.
func (c *BatchingConn) failWrites(cause error) {
	c.mutex.Lock()
	c.batch, c.sendError = nil, cause
	c.batchTaken.Broadcast()
	c.mutex.Unlock()
	_ = c.Close() // It may be closed already.
}

package apilink

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func newBatchingPipe(t *testing.T) (writer *BatchingConn, reader net.Conn) {
	t.Helper()
	near, far := net.Pipe()
	t.Cleanup(func() { _ = errors.Join(near.Close(), far.Close()) })
	writer = NewBatchingConn(near)
	writer.StartBatching()
	return writer, far
}

func TestBatchingPreservesTheBytes(t *testing.T) {
	t.Parallel()
	writer, reader := newBatchingPipe(t)
	source := rand.NewChaCha8([32]byte{1})
	expected := make([]byte, 40*maxBatchSize)
	_, _ = source.Read(expected)
	go func() {
		for rest := expected; len(rest) > 0; {
			part := bytes.Clone(rest[:min(len(rest), int(source.Uint64()%(2*maxBatchSize))>>(source.Uint64()%12))])
			_, _ = writer.Write(part) // A failure ends ReadFull.
			rest = rest[len(part):]
			clear(part)
		}
	}()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(reader, actual); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("the bytes differ; error: %v", err)
	}
}

func TestWritesDuringASendLeaveTogether(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		writer, reader := newBatchingPipe(t)
		for _, part := range []string{"a", "b", "c"} {
			if _, err := io.WriteString(writer, part); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
		}
		for _, expected := range []string{"a", "bc"} {
			buffer := make([]byte, 8)
			if count, err := reader.Read(buffer); err != nil || string(buffer[:count]) != expected {
				t.Fatalf("read %q with error %v, expected %q", buffer[:count], err, expected)
			}
		}
	})
}

func TestDeadlineEndsAWriteToAPeerThatDoesNotRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		writer, reader := newBatchingPipe(t)
		acceptedSize, err := 0, writer.SetWriteDeadline(time.Now().Add(time.Second))
		for err == nil {
			var count int
			count, err = writer.Write(make([]byte, 1024))
			acceptedSize += count
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || acceptedSize > 2*maxBatchSize {
			t.Fatalf("accepted %d bytes with error %v, expected a timeout after at most two batches", acceptedSize, err)
		}
		if _, err := reader.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("the peer read with error %v, expected a closed connection", err)
		}
	})
}

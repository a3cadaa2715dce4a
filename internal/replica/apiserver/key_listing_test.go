package apiserver_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
)

// truncatedSocket reads through reader.
type truncatedSocket struct {
	net.Conn
	reader io.Reader
}

func (s truncatedSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func TestKeyListingEndsAlthoughEveryConnectionBreaksDuringALargePage(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		const keyCount = 120
		for number := range keyCount {
			s.issueKey(log.Owner{Tenant: "alice", VaultID: fmt.Sprint("v", number)}, fmt.Sprint("v", number), group.Ed25519)
		}
		var dialCount atomic.Int32
		c := s.openClient(t, "alice", client.Config{Endpoints: s.endpoints[:1],
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				dialCount.Add(1)
				socket, err := s.dialAddress(ctx, network, address)
				return truncatedSocket{socket, io.LimitReader(socket, 40_000)}, err
			}})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		listedCount := 0
		for _, err := range c.ListKeys(ctx, "") {
			requireSuccess(t, err)
			listedCount++
		}
		if listedCount != keyCount || dialCount.Load() < 2 {
			t.Errorf("%d connections listed %d keys, expected several and %d", dialCount.Load(), listedCount, keyCount)
		}
	})
}

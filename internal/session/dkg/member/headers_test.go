package member

import (
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// recordingHost implements only SendToLeader.
type recordingHost struct {
	Host
	sent []*message.LateHeader
}

func (h *recordingHost) SendToLeader(m message.Message) {
	h.sent = append(h.sent, m.(*message.LateHeader))
}

func TestLateHeadersAreResentAsFastAsTheLeaderSettlesThem(t *testing.T) {
	loop, host := new(eventloop.Virtual), new(recordingHost)
	queue := &lateHeaderQueue{loop: loop, host: host, store: discardingStore{}}
	for index := range 100 {
		queue.addHeader(&message.LateHeader{SessionID: protocol.SessionID{byte(index)}}, 1)
	}
	var counts []int
	for interval := range 12 {
		if interval >= 7 {
			for _, late := range host.sent {
				queue.removeHeader(late.GetHeaderID())
			}
		}
		host.sent = nil
		loop.Advance(lateHeaderInterval)
		counts = append(counts, len(host.sent))
	}
	if expected := []int{16, 8, 4, 2, 1, 1, 1, 2, 5, 12, 16, 16}; !slices.Equal(counts, expected) {
		t.Fatalf("the resends per interval are %v, expected %v", counts, expected)
	}
}

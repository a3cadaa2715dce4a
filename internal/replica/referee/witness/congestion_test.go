package witness_test

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// limitOperatorLinks limits what each operator receives to bytesPerSecond. With dropsRepeatedPieces, only the first
// copy of each piece enters a link.
func limitOperatorLinks(
	c *refereetest.Cluster, bytesPerSecond int, dropsRepeatedPieces bool,
) map[signature.PublicKey]*nettest.SharedLink {
	links := make(map[signature.PublicKey]*nettest.SharedLink)
	for _, operator := range c.Genesis.Operators {
		links[operator.SigningKey] = &nettest.SharedLink{Loop: &c.Loop, BytesPerSecond: bytesPerSecond}
	}
	type pieceID struct {
		witness      signature.PublicKey
		headerDigest protocol.Digest
	}
	wasSent, isDelivering := make(map[pieceID]bool), false
	c.Intercept = func(m *refereetest.Message) {
		if m.IsDropped = links[m.To] != nil && !isDelivering; !m.IsDropped {
			return
		}
		if piece, isPiece := m.Content.(*message.SegmentPiece); isPiece && dropsRepeatedPieces {
			id := pieceID{m.To, piece.Header.ComputeDigest()}
			if wasSent[id] {
				return
			}
			wasSent[id] = true
		}
		links[m.To].EnqueueMessage(m.From, len(message.Append(nil, m.Content)), func() {
			isDelivering = true
			c.SendMessage(m.From, m.To, m.Content)
			isDelivering = false
		})
	}
	return links
}

// createKeysOverLinks creates keys concurrently. It returns the bytes that entered links, and an error unless every key
// is issued and certified without a retry.
func createKeysOverLinks(
	c *refereetest.Cluster, links map[signature.PublicKey]*nettest.SharedLink,
) (byteCount int, err error) {
	const keyCount = 60
	var calls []*refereetest.Call
	for index := range keyCount {
		calls = append(calls, c.StartCreate(c.Leader, fmt.Sprint(c.Loop.Now(), "-", index)))
	}
	for _, call := range calls {
		err = cmp.Or(err, c.WaitForCall(call, 5*time.Minute))
	}
	isFinished := false
	c.Leader.RequestCertification(c.Leader.GetView().GetSize(), record.CertificationQuorum,
		func(_ *ledger.CertifiedLog, certificationError error) {
			isFinished, err = true, cmp.Or(err, certificationError)
		})
	c.WaitUntil("the certification finishes", 5*time.Minute, func() bool { return isFinished })
	c.Loop.Advance(2 * time.Second) // Drains the links of a run without congestion.
	for _, link := range links {
		byteCount += link.ByteCount
	}
	return byteCount, err
}

// The control has the same links, but no repeated pieces.
func TestKnownIssueResentPiecesCongestWitnessLinks(t *testing.T) {
	const bytesPerMegabit = 125_000
	c := refereetest.StartCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5})
	fastByteCount, err := createKeysOverLinks(c, limitOperatorLinks(c, 10_000*bytesPerMegabit, false))
	c.RequireSuccess(err)
	createOverThinLinks := func(dropsRepeatedPieces bool) error {
		byteCount, err := createKeysOverLinks(c, limitOperatorLinks(c, 2*bytesPerMegabit, dropsRepeatedPieces))
		if err != nil || 2*byteCount > 3*fastByteCount {
			return errors.Join(err, fmt.Errorf("operators were sent %d bytes, expected certified keys for at most 1.5 times %d",
				byteCount, fastByteCount))
		}
		return nil
	}
	c.RequireSuccess(createOverThinLinks(true))
	knownissue.Bug{Name: "resent-pieces-congest-witness-links"}.ExpectFailure(t, func() error {
		return createOverThinLinks(false)
	})
}

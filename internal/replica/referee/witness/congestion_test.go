package witness_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// limitOperatorLinks limits what each operator receives to bytesPerSecond.
func limitOperatorLinks(c *refereetest.Cluster, bytesPerSecond int) map[signature.PublicKey]*nettest.SharedLink {
	links := make(map[signature.PublicKey]*nettest.SharedLink)
	for _, operator := range c.Genesis.Operators {
		links[operator.SigningKey] = &nettest.SharedLink{Loop: &c.Loop, BytesPerSecond: bytesPerSecond}
	}
	routeOverLinks(c, func(m *refereetest.Message) (*nettest.SharedLink, signature.PublicKey) {
		return links[m.To], m.From
	})
	return links
}

// limitReplicaLinks limits what each replica sends to bytesPerSecond.
func limitReplicaLinks(c *refereetest.Cluster, bytesPerSecond int) map[signature.PublicKey]*nettest.SharedLink {
	links := make(map[signature.PublicKey]*nettest.SharedLink)
	for _, replica := range c.Genesis.Referees {
		links[replica.Key] = &nettest.SharedLink{Loop: &c.Loop, BytesPerSecond: bytesPerSecond}
	}
	routeOverLinks(c, func(m *refereetest.Message) (*nettest.SharedLink, signature.PublicKey) {
		if m.From == m.To {
			return nil, m.To
		}
		return links[m.From], m.To
	})
	return links
}

// routeOverLinks delivers a message at once if findLink returns no link for it.
func routeOverLinks(
	c *refereetest.Cluster, findLink func(*refereetest.Message) (link *nettest.SharedLink, peer signature.PublicKey),
) {
	isDelivering := false
	c.Intercept = func(m *refereetest.Message) {
		link, peer := findLink(m)
		if m.IsDropped = link != nil && !isDelivering; !m.IsDropped {
			return
		}
		link.EnqueueMessage(peer, len(message.Append(nil, m.Content)), func() {
			isDelivering = true
			c.SendMessage(m.From, m.To, m.Content)
			isDelivering = false
		})
	}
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

func TestThinLinksToOperatorsCarryFewRepetitions(t *testing.T) {
	const bytesPerMegabit = 125_000
	c := refereetest.StartCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5})
	fastByteCount, err := createKeysOverLinks(c, limitOperatorLinks(c, 10_000*bytesPerMegabit))
	c.RequireSuccess(err)
	for _, megabitCount := range []int{5, 2} {
		byteCount, err := createKeysOverLinks(c, limitOperatorLinks(c, megabitCount*bytesPerMegabit))
		if err != nil || 2*byteCount > 3*fastByteCount {
			t.Errorf("at %d Mbit/s, operators were sent %d bytes with error %v, expected certified keys for at most 1.5 "+
				"times %d", megabitCount, byteCount, err, fastByteCount)
		}
	}
}

// A replica serves 7 operators here instead of 31, so its rate is scaled by that fraction.
func TestKnownIssueBurstOverloadsReplicaLinksOfOneMegabit(t *testing.T) {
	const bytesPerMegabit = 125_000 * 7 / 31
	c := refereetest.StartCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5})
	_, err := createKeysOverLinks(c, limitReplicaLinks(c, 10_000*bytesPerMegabit))
	c.RequireSuccess(err)
	knownissue.Bug{Name: "burst-overloads-replica-links-of-one-megabit"}.ExpectFailure(t, func() error {
		_, err := createKeysOverLinks(c, limitReplicaLinks(c, bytesPerMegabit))
		return err
	})
}

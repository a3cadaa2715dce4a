package recovery

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// newReplica returns one with an entry for each letter of auditors. Five other entries precede them.
func newReplica(auditors string) Replica {
	f := ledgertest.NewFixture(protocoltest.NewCluster(4, 4, 3), kvtest.NewMemory())
	for _, name := range auditors {
		f.CommitAction(&record.AddAuditor{Party: ledgertest.NewParty(string(name))})
	}
	return Replica{Ledger: segment.NewBoundary(f.GetView().ComputeCheckpoint()),
		ProveConsistency: f.GetView().ProveConsistency}
}

func addMarker(replica Replica, term, certifiedSize uint64) Replica {
	replica.Marker = Marker{Term: term, Ledger: replica.Ledger, CertifiedSize: certifiedSize}
	return replica
}

func TestChooseLedger(t *testing.T) {
	empty, short, long, fork := newReplica(""), newReplica("ab"), newReplica("abc"), newReplica("defg")
	laterTerm, forgedMarker := short, empty
	laterTerm.Term, forgedMarker.Marker = 2000, Marker{Term: 7, Ledger: fork.Ledger}
	loss := Request{AcceptsLoss: true, Now: time.Unix(1000, 0)}
	for name, test := range map[string]struct {
		replicas []Replica
		request  Request
		expected string
	}{
		"two markers": {[]Replica{empty, addMarker(short, 7, 2), addMarker(long, 7, 4)}, Request{Pinned: short.Ledger},
			"term 7, size 8, certified 2, source 2"},
		"a forged certified size among three": {
			[]Replica{addMarker(long, 7, 1), addMarker(long, 7, 3), addMarker(long, 7, 4)}, Request{},
			"term 7, size 8, certified 3, source 0"},
		"a forged term among three": {[]Replica{addMarker(short, 9, 3), addMarker(long, 7, 3), addMarker(long, 7, 4)},
			Request{}, "term 7, size 8"},
		"a longer disk with unwitnessed entries": {[]Replica{fork, addMarker(short, 7, 3), addMarker(short, 7, 3), long},
			Request{}, "term 7, size 8, certified 3, source 3"},
		"a disk of a later recovery than the markers": {
			[]Replica{addMarker(long, 7, 3), addMarker(long, 7, 3), laterTerm}, Request{}, "r2 does not extend"},
		"one marker":         {[]Replica{addMarker(long, 7, 4), long, empty}, Request{}, "too few replicas"},
		"two fences":         {[]Replica{addMarker(long, 7, 4), addMarker(long, 8, 4)}, Request{}, "too few replicas"},
		"a used fence":       {[]Replica{addMarker(laterTerm, 7, 3), addMarker(laterTerm, 7, 3)}, Request{}, "too few"},
		"a forged marker":    {[]Replica{addMarker(long, 7, 4), forgedMarker}, Request{}, "not extend the marker of r1"},
		"an unknown source":  {[]Replica{long}, Request{Source: "other"}, "expected the name of a replica"},
		"empty disks":        {[]Replica{{Ledger: segment.Boundary{Size: 1}}}, loss, "holds no ledger"},
		"a fork":             {[]Replica{long, fork}, loss, "the ledger of r1 does not extend the ledger of r0"},
		"the longest ledger": {[]Replica{short, long, empty}, loss, "term 1000, size 8, certified 0, source 1"},
		"the highest term":   {[]Replica{empty, laterTerm, long}, loss, "the ledger of r1 does not extend"},
		"a source that lacks a marker's entry": {[]Replica{addMarker(short, 7, 3), addMarker(long, 7, 4)},
			Request{Source: "r0"}, "too few replicas"},
		"a named source beside a liar": {[]Replica{addMarker(fork, 7, 5), addMarker(long, 7, 4), addMarker(long, 7, 4)},
			Request{Source: "r1"}, "term 7, size 8, certified 4, source 1"},
		"a later checkpoint of the profile": {[]Replica{addMarker(short, 7, 3), addMarker(short, 7, 3)},
			Request{Pinned: long.Ledger}, "do not extend the profile's checkpoint of size 8"},
	} {
		for index := range test.replicas {
			test.replicas[index].Name = fmt.Sprint("r", index)
		}
		action, sourceIndex, err := ChooseLedger(test.replicas, test.request)
		actual := fmt.Sprint(err)
		if err == nil {
			actual = fmt.Sprintf("term %d, size %d, certified %d, source %d", action.RestartTerm, action.Size,
				action.CertifiedSize, sourceIndex)
		}
		if !strings.Contains(actual, test.expected) || err == nil && action.AcceptsLoss != test.request.AcceptsLoss {
			t.Errorf("%s: the result is %q with the action %+v, expected %q", name, actual, action, test.expected)
		}
	}
}

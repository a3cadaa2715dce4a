package operator

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/session/signing"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// repeatLostReshare returns a process that holds a lost reshare, and receives no batch of the ledger that repeats it.
func repeatLostReshare(t *testing.T) (f *fixture, p *process, repeated issuedKey) {
	f = newFixture(t)
	issued := f.issueKeys(1)[0]
	f.commitUnanimous(f.cluster.NewReshare(issued.session, issued.record, 0))
	p = f.startProcess(kvtest.NewMemory())
	f.loop.Advance(2 * lazySyncDelay)
	f.dropBatches()
	f.outcomes = f.outcomes[:1]
	return f, p, f.commitUnanimous(f.cluster.NewReshare(issued.session, issued.record, 0))
}

func (p *process) resetAfterFork() {
	p.forks.isUnresolved = true
	p.fixture.requireSuccess(p.ResetCheckpoint())
}

func (f *fixture) dropBatches() {
	f.transmit = func(replica int, m message.Message) {
		if _, isBatch := m.(*message.CertifiedOutcomeBatch); !isBatch {
			f.sendToOperator(f.cluster.Genesis.Referees[replica].Key, m)
		}
	}
}

func TestRepeatedReshareSignsAfterAReset(t *testing.T) {
	f, p, repeated := repeatLostReshare(t)
	p.resetAfterFork()
	var share *Share
	p.findSigningShare(repeated.record.PublicKey, repeated.session.SessionID, func(found signing.Share) {
		share = &Share{Entry: &sharestore.Entry{Index: found.Index}, Value: found.Value}
	})
	f.loop.Advance(time.Second)
	f.requireValidShare(repeated, share)
}

func TestLostShareIsNotDealtAfterAReset(t *testing.T) {
	f, p, repeated := repeatLostReshare(t)
	p.resetAfterFork()
	next := f.cluster.NewReshare(repeated.session, repeated.record, 0)
	if share := p.host.GetPreviousShare(next.Session); share != nil || len(p.lookups) != 1 {
		t.Errorf("GetPreviousShare started %d lookups, expected 1 and no stored share", len(p.lookups))
	}
}

func TestRepeatedReshareIsProvenBeforeItsReplay(t *testing.T) {
	for name, interrupt := range map[string]func(*process){
		"reset":   (*process).resetAfterFork,
		"restart": func(p *process) { p.fixture.startProcess(p.crashProcess(0)) },
	} {
		t.Run(name, func(t *testing.T) {
			f, p, repeated := repeatLostReshare(t)
			share := protocoltest.Require(p.exportShare(repeated))
			interrupt(p)
			challenge := &message.PossessionChallenge{SessionID: share.SessionID, PublicKey: share.PublicKey}
			f.sendFromReplica(0, challenge)
			f.loop.Advance(time.Second)
			expected := challenge.CreateProof(repeated.session.Group, share.Index, share.Value).PublicShare
			proofs := listReceived[*message.PossessionProof](f)
			if len(proofs) != 1 || string(proofs[0].PublicShare) != string(expected) {
				t.Errorf("the proofs are %v, expected one with the public share %x", proofs, expected)
			}
		})
	}
}

func TestDecryptionOfALostReshareYieldsNoRecordedShare(t *testing.T) {
	for name, isRepeated := range map[string]bool{"before the replay": false, "after the repetition": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			current := f.issueKeys(1)[0]
			reshare, self := f.cluster.NewReshare(current.session, current.record, 0), protocol.NewIndexRange(1)
			reshare.Dealings[1] = reshare.CorruptShares(2, self, 1)
			record, recoveryData := reshare.IssueDisputed(reshare.GetAllIndices()&^self, self)
			lost := f.commitRecord(reshare, record, recoveryData)
			p := f.startProcess(kvtest.NewMemory())
			p.heldWork = new([]func())
			f.loop.Advance(time.Second)
			f.outcomes = f.outcomes[:1]
			p.resetAfterFork()
			if isRepeated {
				current = f.commitUnanimous(f.cluster.NewReshare(current.session, current.record, 0))
				f.loop.Advance(time.Second)
			}
			(*p.heldWork)[0]()
			f.loop.Advance(time.Second)
			p.requireShares(current)
			shares := p.listUnrecorded(record.PublicKey, false)
			if !isRepeated && len(shares) != 1 {
				t.Fatalf("the operator has %d unrecorded shares, expected the lost one", len(shares))
			} else if !isRepeated {
				f.requireValidShare(lost, shares[0])
			}
		})
	}
}

func TestDecryptionOfALostKeySurvivesAResetAndARestart(t *testing.T) {
	for name, isLost := range map[string]bool{"lost": true, "recorded": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			current := f.issueKeys(1)[0]
			reshare, self := f.cluster.NewReshare(current.session, current.record, 0), protocol.NewIndexRange(1)
			reshare.Dealings[1] = reshare.CorruptShares(2, self, 1)
			record, recoveryData := reshare.IssueDisputed(reshare.GetAllIndices()&^self, self)
			disputed := f.commitRecord(reshare, record, recoveryData)
			p := f.startProcess(kvtest.NewMemory())
			p.heldWork = new([]func())
			f.loop.Advance(time.Second)
			if isLost {
				f.outcomes = f.outcomes[:1]
			}
			p.resetAfterFork()
			f.loop.Advance(2 * lazySyncDelay)
			if !p.stream.isCaughtUp || p.isShareStoreCurrent() {
				t.Error("the replay is incomplete, or an erasure would not wait for the decryption")
			}
			p = f.startProcess(p.crashProcess(0))
			f.loop.Advance(2 * lazySyncDelay)
			shares := p.listUnrecorded(record.PublicKey, false)
			switch {
			case !p.isShareStoreCurrent() || (len(shares) == 1) != isLost:
				t.Fatalf("the operator has %d unrecorded shares, or the decryption has not ended", len(shares))
			case isLost:
				f.requireValidShare(disputed, shares[0])
			default:
				p.requireShares(disputed)
			}
		})
	}
}

// Both reshares have the same generation, session ID and ledger index.
func TestResetsKeepBothSharesOfARepeatedReshare(t *testing.T) {
	f, p, repeated := repeatLostReshare(t)
	publicKey := repeated.record.PublicKey
	lost := p.readShare(publicKey)
	f.transmit = nil
	for index, ledgerSize := range []int{2, 1} {
		f.outcomes = f.outcomes[:ledgerSize]
		p.resetAfterFork()
		f.loop.Advance(5 * time.Second)
		shares := p.listUnrecorded(publicKey, false)
		if len(shares) != index+1 ||
			!slices.ContainsFunc(shares, func(share *Share) bool { return share.Value.Equal(lost.Value) }) {
			t.Fatalf("reset %d leaves %d unrecorded shares, expected %d with the lost one", index, len(shares), index+1)
		}
		if others := protocoltest.Require(p.exportShare(repeated)).OtherGenerations; len(others) != index+1 {
			t.Fatalf("the export after reset %d has %d other shares, expected %d", index, len(others), index+1)
		}
	}
}

func TestReshareOfAnotherBranchDeletesNoShareOfAnErasableEpoch(t *testing.T) {
	f := newFixture(t)
	issued := f.issueKeys(1)[0]
	other, answerCount := *f, 0
	other.outcomes = slices.Clone(f.outcomes)
	other.commitUnanimous(f.cluster.NewReshare(issued.session, issued.record, 1))
	keys := append(f.issueKeys(1), issued)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	f.transmit = func(replica int, m message.Message) {
		if response, isResponse := m.(*message.CertifiedOutcomeResponse); isResponse {
			response.CertifiedOutcomes = other.certifyOutcomes(p.shares.GetProgress().PinnedSize, other.outcomes[1])
			answerCount++
		}
		f.sendToOperator(f.cluster.Genesis.Referees[replica].Key, m)
	}
	p.erasure.erasableEpoch = 1
	p.deleteIfSuperseded(issued.record.PublicKey)
	f.loop.Advance(time.Second)
	if answerCount == 0 {
		t.Fatal("no replica has answered from the other branch")
	}
	p.requireShares(keys...)
}

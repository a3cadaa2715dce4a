package simulation

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// The indices in an operator's disk that follow its database. The stores below witnessStoreIndex are its data
// directory.
const (
	headerLogIndex = iota + 1
	witnessStoreIndex
)

// witnessState is the simulation's knowledge of one operator's witness.
type witnessState struct {
	// isFaultyWitness is set for the f operators whose witnesses may lie, run twice or have rolled-back stores.
	isFaultyWitness bool
	// witnessLies is zero for a witness that does not lie.
	witnessLies witnessLies
	// firstPosition is that of the current store's latest HeadReport, or nil.
	firstPosition *segment.Position
	wasWiped      bool
	// deletedStores holds the stores that wipeWitness has replaced, the latest first.
	deletedStores []*kvtest.Memory
}

// witnessLies selects what a witness does beside acknowledging every segment at once, and vouching for every ledger.
type witnessLies uint8

const (
	// deniesSegments stores nothing, and claims that its empty listing covers every index.
	deniesSegments witnessLies = iota + 1
	// corruptsPieces stores and lists the segments, and returns invalid pieces.
	corruptsPieces
	// ignoresRestore does not respond to a fence.
	ignoresRestore
	// claimsLaterLedger shows a restore a checkpoint that no ledger has, and replicas a later term.
	claimsLaterLedger
)

// drawFaultyWitnesses selects f operators, among them every one that cheats in sessions.
func (s *simulation) drawFaultyWitnesses() {
	candidates := slices.Clone(s.operators)
	if slices.ContainsFunc(candidates, func(n *node) bool { return n.isCheater }) {
		candidates = slices.DeleteFunc(candidates, func(n *node) bool { return !n.isCheater })
	}
	lies := drawElement(s, []witnessLies{0, 0, deniesSegments, deniesSegments, corruptsPieces, ignoresRestore,
		claimsLaterLedger})
	if lies == 0 && s.ending == endingFork {
		lies = deniesSegments
	}
	for _, index := range s.random.Perm(len(candidates))[:s.getFaultLimit()] {
		candidates[index].isFaultyWitness, candidates[index].witnessLies = true, lies
		s.logger.Info("faulty witness", "node", candidates[index].name, "lies", lies)
	}
	if lies != 0 {
		s.result.LyingWitnesses++
	}
}

func (s *simulation) getFaultLimit() int { return int(s.genesis.CommitteeSize - s.genesis.Threshold) }

// mayRollBackWitness reports whether the fault model allows that. Without a disaster or a fork, no store is read again.
func (s *simulation) mayRollBackWitness(n *node) bool {
	return n.isFaultyWitness || s.ending == endingNone
}

// mayWipeWitness is false where a run must not reach the last resort, and where the witness would forget a fence or
// the head of a fork.
func (s *simulation) mayWipeWitness(n *node) bool {
	return s.mayRollBackWitness(n) || s.allowsWitnessLoss && !s.isRecovering
}

// wipeWitness empties the store of a stopped operator.
func (s *simulation) wipeWitness(n *node) {
	n.deletedStores = slices.Insert(n.deletedStores, 0, n.disk[witnessStoreIndex])
	n.disk[witnessStoreIndex], n.firstPosition, n.wasWiped = kvtest.NewMemory(), nil, true
}

// countDamagedWitnesses returns the number of members of the current set that a restore from latest, which may be nil,
// cannot rely on.
func (s *simulation) countDamagedWitnesses(latest *backup) (count int) {
	var position segment.Position
	if latest != nil {
		position = segment.Position{Term: latest.term, Index: latest.size}
	}
	view := s.history.view
	for _, n := range s.operators {
		operator := view.Registry.FindOperatorByKey(n.key)
		isMember := operator != nil && slices.Contains(view.GetWitnessSet().Members, operator.ID)
		switch {
		case n.isFaultyWitness:
			count++
		case n.isDestroyed:
		case n.firstPosition == nil && (isMember || n.wasWiped):
			count++
		case n.wasWiped && position.Compare(*n.firstPosition) < 0:
			count++
		}
	}
	return count
}

// lyingWitness stands between an operator and the network.
type lyingWitness struct {
	message.Handler
	network message.Sender
	process *process
}

// HandleMessage implements message.Handler.
func (w *lyingWitness) HandleMessage(from signature.PublicKey, received message.Message) {
	s, lies := w.process.simulation, w.process.node.witnessLies
	switch m := received.(type) {
	case *message.SegmentPiece:
		for _, replica := range s.referees {
			w.network.Send(replica.key, &message.SegmentAcknowledgement{HeaderDigest: m.Header.ComputeDigest()})
		}
		if digest := m.Header.ComputeDigest(); w.process.isWorkerDialed[from] {
			signed := w.process.node.readKeyFile().SigningKey.Sign(segment.ComputeAcknowledgementDigest(digest))
			w.network.Send(from, &message.SignedAcknowledgement{
				SegmentSignature: message.SegmentSignature{HeaderDigest: digest, Signature: signed}})
		}
		if lies == deniesSegments {
			return
		}
	case *message.HeadRequest:
		report := &message.HeadReport{Nonce: m.Nonce, IsAnchored: true}
		if lies == claimsLaterLedger && s.drawBool(0.5) {
			report.Term = ^uint64(0)
		}
		w.network.Send(from, report)
		return
	case *message.FenceRequest:
		if lies == ignoresRestore {
			return
		}
	case *message.HeaderListRequest:
		if lies == deniesSegments {
			w.network.Send(from, &message.HeaderList{Request: *m, IsComplete: true,
				WitnessState: message.WitnessState{Term: m.Term, FirstPosition: new(segment.Position)}})
			return
		}
	}
	w.Handler.HandleMessage(from, received)
}

// Send implements message.Sender.
func (w *lyingWitness) Send(to signature.PublicKey, sent message.Message) {
	switch m := sent.(type) {
	case *message.HeadReport: // It refuses a piece of a fenced term.
		return
	case *message.PieceChunk:
		if w.process.node.witnessLies == corruptsPieces && len(m.Data) > 0 {
			forged := *m
			forged.Data = slices.Clone(m.Data)
			forged.Data[len(m.Data)/2]++
			sent = &forged
		}
	case *message.FenceResponse:
		if w.process.node.witnessLies == claimsLaterLedger {
			forged := *m
			forged.Checkpoint.Size += 1000
			forged.FirstCheckpoint, forged.LedgerTerm = forged.Checkpoint, m.FenceTerm
			sent = &forged
		}
	}
	w.network.Send(to, sent)
}

package adversary

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// A burst has garbageRoundCount copies of each kind of message. Every peer is
// offered about 10,000 messages and 40 MB a second, which is over twice the
// transport's limits for an operator.
const (
	garbageInterval   = 10 * time.Millisecond
	garbageRoundCount = 25
	// maxGarbageQueueSize bounds the sender's memory. A peer reads less than this per garbageInterval.
	maxGarbageQueueSize = 1 << 20
)

// HandleConnect implements message.Handler.
func (o *operator) HandleConnect(peer signature.PublicKey) {
	if !slices.Contains(o.peers, peer) {
		o.peers = append(o.peers, peer)
	}
	o.Handler.HandleConnect(peer)
}

// HandleDisconnect implements message.Handler.
func (o *operator) HandleDisconnect(peer signature.PublicKey) {
	o.peers = slices.DeleteFunc(o.peers, func(connected signature.PublicKey) bool { return connected == peer })
	o.Handler.HandleDisconnect(peer)
}

// startGarbage does nothing unless the operator is in a garbage group.
func (o *operator) startGarbage() {
	for _, group := range o.Coalition.GetPlan().Groups {
		if group.Behavior == cheat.Garbage && slices.Contains(group.Nodes, o.Name) {
			o.scheduleGarbage(&group, false)
		}
	}
}

func (o *operator) scheduleGarbage(group *cheat.Group, isReported bool) {
	o.Loop.Schedule(garbageInterval, func() {
		isActive := o.isGroupActive(o.Coalition.GetPlan(), group)
		if isActive && !isReported {
			o.Coalition.ReportEvent(cheat.Event{Time: o.Coalition.GetTime(), Stage: cheat.StageInjected, Node: o.Name,
				Behavior: cheat.Garbage})
		}
		if isActive {
			o.sendGarbage()
		}
		o.scheduleGarbage(group, isActive)
	})
}

// sendGarbage sends messages that decode, so that the links stay open, and that
// name the operator's latest session, so that they pass the cheap checks. Their
// signatures are invalid, so they prove nothing.
func (o *operator) sendGarbage() {
	var descriptor protocol.Descriptor
	var header protocol.Header
	if sessions := o.sessions.Values(); len(sessions) > 0 && sessions[len(sessions)-1] != nil {
		latest := sessions[len(sessions)-1]
		descriptor, header.Dealer = *latest.Descriptor, latest.dealer
	}
	id, body := descriptor.SessionID, make([]byte, protocol.MaxBodySize)
	header.BodyDigest = protocol.ComputeBodyDigest(body)
	garbage := []message.Message{
		&message.DealResponse{SessionID: id, Dealing: protocol.Dealing{Header: header, Body: body}},
		&message.EvidenceSubmission{Evidence: protocol.Evidence{Descriptor: descriptor, Header: header,
			Body: body[:len(body)/2]}},
		&message.AcknowledgementSubmission{SessionID: id, Acknowledgement: protocol.Acknowledgement{Member: header.Dealer}},
		&message.LateHeader{SessionID: id, Header: header},
	}
	for _, peer := range o.peers {
		if endpoint, hasQueues := o.Network.(interface{ GetQueueSize(signature.PublicKey) int }); hasQueues &&
			endpoint.GetQueueSize(peer) > maxGarbageQueueSize {
			continue
		}
		for _, m := range slices.Repeat(garbage, garbageRoundCount) {
			o.Network.Send(peer, m)
		}
	}
}

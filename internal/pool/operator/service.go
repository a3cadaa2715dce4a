package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/transport"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/host"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const rotationPollInterval = 50 * time.Millisecond

var errStopping = fmt.Errorf("%w: the operator daemon is stopping", control.ErrUnavailable)

// service implements control.Service. It is called outside the loop.
type service struct {
	loop      *eventloop.Real
	node      *Node
	checkLink func(signature.PublicKey) error
	host      *host.Monitor
}

// ConvertToExport returns the share as `share export` prints it, including its secret.
func (s *Share) ConvertToExport() control.Share {
	var others []control.Share
	for _, other := range s.OtherGenerations {
		others = append(others, other.ConvertToExport())
	}
	return control.Share{
		PublicKey: s.PublicKey, Curve: s.Curve, Generation: s.Generation, LedgerIndex: s.LedgerIndex,
		Index: int(s.Index), Share: s.Value.Append(nil), Unconfirmed: s.IsUnconfirmed, OtherGenerations: others,
		TranscriptDigest: s.TranscriptDigest, Pin: s.Pin,
	}
}

func (s service) checkReadiness() error {
	err := errStopping
	s.loop.Do(func() { err = s.node.CheckReadiness() })
	return err
}

// readStatus returns nil if the loop is closed.
func (s service) readStatus() (status *control.Status) {
	s.loop.Do(func() {
		status = s.node.GetStatus()
		for _, shortage := range s.host.GetShortages() {
			status.Warnings = append(status.Warnings, shortage.Description)
		}
	})
	return status
}

// GetStatus implements control.Service.
func (s service) GetStatus(context.Context) (*control.Status, error) {
	status := s.readStatus()
	if status == nil {
		return nil, errStopping
	}
	s.addLinkErrors(status.Referees, s.node.options.Genesis.Referees)
	s.addLinkErrors(status.Coordinators, s.node.options.Genesis.Coordinators)
	isRefused := func(replica protocol.Party) bool { return errors.Is(s.checkLink(replica.Key), transport.ErrRefused) }
	if status.Membership == membershipNames[0] && slices.ContainsFunc(s.node.options.Genesis.Referees, isRefused) {
		status.Reason = `the referee refuses this operator: send its join request to the ` +
			`administrators, for "keyforge admin admit", and check the genesis`
	}
	return status, nil
}

func (s service) addLinkErrors(links []control.Link, parties []protocol.Party) {
	for index, party := range parties {
		if err := s.checkLink(party.Key); err != nil && !links[index].Connected {
			links[index].Error = err.Error()
		}
	}
}

// ExportShare implements control.Service.
func (s service) ExportShare(ctx context.Context, publicKey []byte, grant *protocol.Grant) (*control.Share, error) {
	var share *Share
	done := make(chan error, 1)
	callback := func(found *Share, err error) {
		share = found
		done <- err
	}
	if !s.loop.Do(func() { s.node.ExportAuthorizedShare(publicKey, grant, callback) }) {
		return nil, errStopping
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-done:
		if err != nil {
			return nil, err
		}
		return new(share.ConvertToExport()), nil
	}
}

// ListShares implements control.Service.
func (s service) ListShares(_ context.Context, visit func(control.Share) error) error {
	var epochs epochSet
	if !s.loop.Do(func() { epochs = s.node.epochs.set }) {
		return errStopping
	}
	return s.node.shares.ScanEntries(func(entry *sharestore.Entry) error {
		if share := epochs.openShare(entry); share != nil {
			g, _ := group.Get(share.Curve) // The share's value was decoded in this group.
			listed := share.ConvertToExport()
			listed.Share, listed.PublicShare = nil, g.NewPoint().MultiplyBase(share.Value).Append(nil)
			return visit(listed)
		}
		return nil
	})
}

// RotateEpoch implements control.Service.
func (s service) RotateEpoch(ctx context.Context) (*control.Status, error) {
	var epoch uint32
	err := errStopping
	s.loop.Do(func() { epoch, err = s.node.RotateEpoch() })
	if err != nil {
		return nil, err
	}
	for {
		status, err := s.GetStatus(ctx)
		if err != nil || status.CurrentEpoch >= epoch {
			return status, err
		}
		if !eventloop.SleepUnlessDone(ctx, rotationPollInterval) {
			return nil, ctx.Err()
		}
	}
}

// ReplayOutcomes implements control.Service.
func (s service) ReplayOutcomes(ctx context.Context) (*control.Status, error) {
	s.loop.Do(s.node.ReplayOutcomes)
	return s.GetStatus(ctx)
}

// ResetCheckpoint implements control.Service.
func (s service) ResetCheckpoint(ctx context.Context) (*control.Status, error) {
	err := errStopping
	s.loop.Do(func() { err = s.node.ResetCheckpoint() })
	if err != nil {
		return nil, err
	}
	return s.GetStatus(ctx)
}

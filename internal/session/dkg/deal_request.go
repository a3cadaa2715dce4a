package dkg

import "github.com/fuller-keyforge/keyforge/internal/spec/message"

// NewDealRequest omits the exchange proofs, 64 bytes per dealer, which only a complaint needs.
func (s SignedSession) NewDealRequest() *message.DealRequest {
	withoutProofs := *s.Signed
	withoutProofs.ExchangeProofs = nil
	return &message.DealRequest{Signed: &withoutProofs}
}

package record

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Conviction is a record that ejects an operator.
type Conviction interface {
	Body
	GetProof() protocol.OffenseProof
}

// GetProof implements Conviction.
func (v *Convict) GetProof() protocol.OffenseProof { return &v.Evidence }

// GetProof implements Conviction.
func (v *ConvictSigner) GetProof() protocol.OffenseProof { return &v.Evidence }

// ConvictECDSASigner is Convict for an offense in an ECDSA signature.
type ConvictECDSASigner struct {
	Evidence protocol.ECDSAEvidence
}

// Transcode implements wire.Value.
func (v *ConvictECDSASigner) Transcode(c *wire.Codec) { v.Evidence.Transcode(c) }

// GetProof implements Conviction.
func (v *ConvictECDSASigner) GetProof() protocol.OffenseProof { return &v.Evidence }

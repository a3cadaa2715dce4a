package record

import "github.com/fuller-keyforge/keyforge/internal/spec/protocol"

// Conviction is a record that ejects an operator.
type Conviction interface {
	Body
	GetProof() protocol.OffenseProof
}

// GetProof implements Conviction.
func (v *Convict) GetProof() protocol.OffenseProof { return &v.Evidence }

// GetProof implements Conviction.
func (v *ConvictSigner) GetProof() protocol.OffenseProof { return &v.Evidence }

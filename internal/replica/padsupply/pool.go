package padsupply

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Pool is an immutable description of the operators. The zero value has none.
type Pool struct {
	message.PadPool
	idByKey map[signature.PublicKey]protocol.OperatorID
	// size counts the operators that are not removed.
	size int
}

// NewPool indexes described.
func NewPool(described *message.PadPool) *Pool {
	p := &Pool{PadPool: *described, idByKey: make(map[signature.PublicKey]protocol.OperatorID, len(described.Operators))}
	for id, operator := range described.Operators {
		if p.idByKey[operator.SigningKey] = protocol.OperatorID(id); !operator.IsRemoved {
			p.size++
		}
	}
	return p
}

// getSize returns at least 1.
func (p *Pool) getSize() int { return max(p.size, 1) }

// findMember returns the keys of an operator's epoch that signed pads depend on.
func (p *Pool) findMember(id protocol.OperatorID, epoch uint32) (member protocol.Member, found bool) {
	if int(id) >= len(p.Operators) {
		return member, false
	}
	for _, known := range p.Operators[id].Epochs {
		if known.Number == epoch {
			return protocol.Member{Operator: id, SigningKey: p.Operators[id].SigningKey, Epoch: epoch,
				ExchangeKey: known.ExchangeKey}, true
		}
	}
	return member, false
}

// findDrawnEpoch returns the epoch of an operator that new committees can name.
func (p *Pool) findDrawnEpoch(id protocol.OperatorID) (epoch uint32, found bool) {
	if int(id) >= len(p.Operators) || !p.Operators[id].IsDrawable || len(p.Operators[id].Epochs) == 0 {
		return 0, false
	}
	epochs := p.Operators[id].Epochs
	return epochs[len(epochs)-1].Number, true
}

// findDrawnMember is findMember for the result of findDrawnEpoch.
func (p *Pool) findDrawnMember(id protocol.OperatorID, epoch uint32) (member protocol.Member, found bool) {
	if drawn, isDrawable := p.findDrawnEpoch(id); !isDrawable || drawn != epoch {
		return member, false
	}
	return p.findMember(id, epoch)
}

package signing

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// maxPartsSize limits the content of one message.ECDSAParts with several parts. Each message shows progress, so 21
// signers that share 2 Mbit/s must each complete one within runTimeout.
const maxPartsSize = 64 << 10

// splitParts returns the messages that carry parts, which is indexed by the peer's offset.
func splitParts(number message.AttemptNumber, step dkls.Step, parts [][]byte) (messages []*message.ECDSAParts) {
	size := maxPartsSize
	for peer, part := range parts {
		if len(part) == 0 {
			continue
		}
		if size += len(part); size > maxPartsSize {
			messages, size = append(messages, &message.ECDSAParts{AttemptNumber: number, Step: step}), len(part)
		}
		last := messages[len(messages)-1]
		last.Parts = append(last.Parts, message.ECDSAPart{Peer: uint8(peer), Content: part})
	}
	return messages
}

// addParts stores the content of received in parts, unless it has an unknown peer or repeats one. The parts share their
// message's buffer, so keeping only some of them would let a sender pin more memory than the parts occupy.
func addParts(parts [][]byte, received *message.ECDSAParts) {
	for position, part := range received.Parts {
		if int(part.Peer) >= len(parts) || parts[part.Peer] != nil ||
			position > 0 && part.Peer <= received.Parts[position-1].Peer {
			return
		}
	}
	for _, part := range received.Parts {
		parts[part.Peer] = part.Content
	}
}

// lacksPart reports whether envelope lists a part that has not arrived. A link that breaks can lose one.
func lacksPart(envelope *dkls.Envelope, parts [][]byte) bool {
	return len(envelope.PartDigests) == len(parts) && !slices.EqualFunc(envelope.PartDigests, parts,
		func(digest dkls.Digest, part []byte) bool { return part != nil || digest == dkls.Digest{} })
}

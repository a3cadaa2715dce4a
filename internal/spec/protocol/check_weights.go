package protocol

import "encoding/binary"

// checkWeightSize gives an error a chance of 2^-48 to pass a random linear check. The verifier draws the weights after
// it has received the input, and keeps them secret, so nobody can search for them.
const checkWeightSize = 6

func decodeCheckIntegers(encoded []byte) []uint64 {
	integers := make([]uint64, len(encoded)/checkWeightSize)
	for index := range integers {
		var padded [8]byte
		copy(padded[:], getElement(encoded, index, checkWeightSize))
		integers[index] = binary.LittleEndian.Uint64(padded[:])
	}
	return integers
}

func (s *Session) decodeCheckWeights(encoded []byte) dealerWeights {
	integers := decodeCheckIntegers(encoded)
	weights := make(dealerWeights, len(integers))
	for index, integer := range integers {
		weights[index] = s.Group.NewScalar().SetUint64(integer)
	}
	return weights
}

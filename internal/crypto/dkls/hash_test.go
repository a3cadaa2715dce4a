package dkls

import (
	"encoding/binary"
	"encoding/hex"
	"math/big"
	"slices"
	"testing"
)

func TestBlockHasherComputesTurboSHAKE128(t *testing.T) {
	t.Parallel()
	// turboshake128 of @noble/hashes, for the bytes 0 to 47 and the index 0x0102.
	const expected = "c0b0b3417c79f605a3dcb70d8ca0f04ecb07e6ca66bf2c9bb5e588939db1b731916c15d1b6831f44" +
		"7f09d3e71b7301ed4fada5481bf7e933cb438c3078dcbf2efd6e1f73b6761f39ac47aa3d8f8fa219" +
		"c653fccf73c343517df6486de9da82f494088bb14fc1ca85"
	var input [48]byte
	for index := range input {
		input[index] = byte(index)
	}
	blocks, offset := make([]block, productRowCount), block{3, 5}
	blocks[0x0102] = loadBlock(input[32:]).xorBlock(offset)
	state := newBlockHasher(Digest(input[:])).hashBlocks(blocks, 0x0100, offset)
	var actual []byte
	for word := range len(column{}) {
		actual = binary.LittleEndian.AppendUint64(actual, state[word*laneCount+2])
	}
	if hex.EncodeToString(actual) != expected {
		t.Errorf("the output is %x, expected %s", actual, expected)
	}
}

func TestPadsAreReducedLittleEndianScalars(t *testing.T) {
	t.Parallel()
	const lane = 3
	words := [componentCount][4]uint64{{order0, order1, order2, order3}, {order0 - 1, order1, order2, order3},
		{1, 2, order3, order3}}
	var state spongeState
	for word, value := range slices.Concat(words[0][:], words[1][:], words[2][:]) {
		state[word*laneCount+lane] = value
	}
	var pads [componentCount]element
	state.loadPads(lane, &pads)
	for component, limbs := range words {
		encoded := make([]byte, scalarSize)
		element{limbs[0], limbs[1], limbs[2], limbs[3]}.storeBytes(encoded)
		requireElement(t, "the pad", pads[component], new(big.Int).SetBytes(encoded))
	}
}

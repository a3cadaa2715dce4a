package dkls

import (
	"crypto/sha256"
	"crypto/subtle"
)

// The OT extension is SoftSpokenOT over GF(2), with a Fiat-Shamir consistency check.

// The layout of an Extend part.
const (
	// The part starts with the setup ID in the cached pass, and with the receiver's reply b·G in the fresh pass.
	saltOffset          = sha256.Size
	correctionsOffset   = saltOffset + sha256.Size
	hashedChoicesOffset = correctionsOffset + (columnCount-1)*columnSize
	hashedRowsOffset    = hashedChoicesOffset + checkRowCount/8
	extendSize          = hashedRowsOffset + sha256.Size
)

// receiverExtension is the receiver's result of an extension: β and the rows of V.
type receiverExtension struct {
	choices column
	rows    rowMatrix
}

// senderExtension is the sender's result. Each row is the receiver's, plus delta where the receiver's choice is 1.
type senderExtension struct {
	delta block
	rows  rowMatrix
}

func newColumnHasher(pairID Digest, extend []byte) *blockHasher {
	return newBlockHasher(computeDigest("columns", pairID[:], extend[saltOffset:correctionsOffset]))
}

// getCorrection returns σ[column] of an Extend part, for a column above 0.
func getCorrection(extend []byte, column int) []byte {
	return extend[correctionsOffset+(column-1)*columnSize:][:columnSize]
}

func deriveCheckMatrix(pairID, setupID Digest, extend []byte) *checkMatrix {
	matrix := new(checkMatrix)
	expandDigest(matrix[:], computeDigest("check-matrix", pairID[:], setupID[:], extend[saltOffset:hashedChoicesOffset]))
	return matrix
}

func hashCheckRows(pairID Digest, rows *[checkRowCount]block) Digest {
	var encoded [checkRowCount * blockSize]byte
	defer clear(encoded[:])
	for row, value := range rows {
		value.storeBytes(encoded[row*blockSize:])
	}
	clear(rows[:])
	return computeDigest("check-rows", pairID[:], encoded[:])
}

// buildExtension returns the receiver's result and its Extend part, which starts with header. No salt may repeat.
func (s *receiverSetup) buildExtension(pairID Digest, header []byte, salt Digest) (*receiverExtension, []byte) {
	extension, extend := new(receiverExtension), make([]byte, extendSize)
	copy(extend, header)
	copy(extend[saltOffset:], salt[:])
	var columns, differences columnMatrix
	hasher := newColumnHasher(pairID, extend)
	hasher.expandKeys(&s.keys[0], &columns)
	hasher.expandKeys(&s.keys[1], &differences)
	extension.choices = *differences[0].xorColumn(&columns[0])
	for index := 1; index < columnCount; index++ {
		differences[index].xorColumn(&columns[index]).xorColumn(&extension.choices).storeBytes(getCorrection(extend, index))
	}
	clear(differences[:])
	columns.transposeInto(&extension.rows)
	clear(columns[:])

	matrix := deriveCheckMatrix(pairID, s.id, extend)
	hashedChoices, checkRows := matrix.multiplyColumn(&extension.choices), matrix.multiplyRows(&extension.rows)
	hashedRows := hashCheckRows(pairID, &checkRows)
	copy(extend[hashedChoicesOffset:], hashedChoices[:])
	copy(extend[hashedRowsOffset:], hashedRows[:])
	return extension, extend
}

// checkExtension returns the sender's result, or nil if the Extend part fails the consistency check. Whether it fails
// can depend on bits of Δ, so only SetupCache and Evidence may call it.
func (s *senderSetup) checkExtension(pairID Digest, extend []byte) *senderExtension {
	extension := &senderExtension{delta: s.choices}
	var columns columnMatrix
	newColumnHasher(pairID, extend).expandKeys(&s.keys, &columns)
	for index := 1; index < columnCount; index++ {
		columns[index].xorBytes(getCorrection(extend, index), -s.choices.getBit(index))
	}
	columns.transposeInto(&extension.rows)
	clear(columns[:])

	checkRows := deriveCheckMatrix(pairID, s.id, extend).multiplyRows(&extension.rows)
	for row := range checkRows {
		mask := -uint64(extend[hashedChoicesOffset+row/8] >> (row % 8) & 1)
		checkRows[row] = checkRows[row].xorBlock(block{s.choices.low & mask, s.choices.high & mask})
	}
	if expected := hashCheckRows(pairID, &checkRows); subtle.ConstantTimeCompare(expected[:],
		extend[hashedRowsOffset:]) != 1 {
		*extension = senderExtension{}
		return nil
	}
	return extension
}

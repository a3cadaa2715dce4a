package dkls

import "encoding/binary"

// The dimensions of an OT extension.
const (
	// columnCount is the number of base OTs.
	columnCount = 128
	// productRowCount OTs serve the VOLE, and checkRowCount more hide them in the consistency check.
	productRowCount = 696
	checkRowCount   = 136
	rowCount        = productRowCount + checkRowCount

	blockSize  = columnCount / 8
	columnSize = rowCount / 8
)

// Bit n of an encoded row or column is bit n%8 of byte n/8.
type (
	// block is a row of 128 bits, or a key of that size.
	block struct{ low, high uint64 }
	// column has one bit for each row.
	column [rowCount / 64]uint64
	// rowMatrix and columnMatrix are the two layouts of one bit matrix.
	rowMatrix    [rowCount]block
	columnMatrix [columnCount]column
)

func loadBlock(encoded []byte) block {
	return block{binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[8:])}
}

func (b block) storeBytes(destination []byte) {
	binary.LittleEndian.PutUint64(destination, b.low)
	binary.LittleEndian.PutUint64(destination[8:], b.high)
}

func (b block) getBit(index int) uint64 {
	return [...]uint64{b.low, b.high}[index/64] >> (index % 64) & 1
}

func (b block) xorBlock(other block) block { return block{b.low ^ other.low, b.high ^ other.high} }

func (c *column) getBit(index int) uint64 { return c[index/64] >> (index % 64) & 1 }

// xorBytes adds the encoded column if every bit of mask is set, and nothing if none is.
func (c *column) xorBytes(encoded []byte, mask uint64) {
	for word := range c {
		c[word] ^= binary.LittleEndian.Uint64(encoded[8*word:]) & mask
	}
}

func (c *column) storeBytes(destination []byte) {
	for word, value := range c {
		binary.LittleEndian.PutUint64(destination[8*word:], value)
	}
}

// transposeInto stores the rows of the matrix.
func (m *columnMatrix) transposeInto(rows *rowMatrix) {
	var low, high [64]uint64
	for word := range len(column{}) {
		for offset := range low {
			low[offset], high[offset] = m[offset][word], m[64+offset][word]
		}
		transposeSquare(&low)
		transposeSquare(&high)
		for offset := range low {
			rows[64*word+offset] = block{low[offset], high[offset]}
		}
	}
	clear(low[:])
	clear(high[:])
}

// transposeSquare swaps the off-diagonal quarters of ever smaller squares.
func transposeSquare(square *[64]uint64) {
	for width, mask := 32, uint64(1<<32-1); width > 0; width, mask = width/2, mask^mask<<(width/2) {
		for upper := 0; upper < 64; upper = (upper + width + 1) &^ width {
			lower := (upper + width) % 64
			difference := (square[upper]>>(width%64) ^ square[lower]) & mask
			square[upper] ^= difference << (width % 64)
			square[lower] ^= difference
		}
	}
}

// checkMatrix is the public left part of M = [H | I], row by row.
type checkMatrix [checkRowCount * checkRowSize]byte

const checkRowSize = productRowCount / 8

// multiplyRows returns M times rows, by the method of the four Russians. Only M selects table entries.
func (m *checkMatrix) multiplyRows(rows *rowMatrix) (product [checkRowCount]block) {
	copy(product[:], rows[productRowCount:])
	var low, high [16]block
	for offset := range checkRowSize {
		for bit := range 4 {
			for index := range 1 << bit {
				low[1<<bit|index] = low[index].xorBlock(rows[8*offset+bit])
				high[1<<bit|index] = high[index].xorBlock(rows[8*offset+4+bit])
			}
		}
		for row := range product {
			selector := m[row*checkRowSize+offset]
			product[row] = product[row].xorBlock(low[selector&15].xorBlock(high[selector>>4]))
		}
	}
	clear(low[:])
	clear(high[:])
	return product
}

// multiplyColumn returns the encoding of M times c.
func (m *checkMatrix) multiplyColumn(c *column) (product [checkRowCount / 8]byte) {
	var encoded [columnSize]byte
	defer clear(encoded[:])
	c.storeBytes(encoded[:])
	copy(product[:], encoded[checkRowSize:])
	for row := range checkRowCount {
		var sum byte
		for offset, selector := range m[row*checkRowSize:][:checkRowSize] {
			sum ^= selector & encoded[offset]
		}
		sum ^= sum >> 4
		sum ^= sum >> 2
		product[row/8] ^= (sum ^ sum>>1) & 1 << (row % 8)
	}
	return product
}

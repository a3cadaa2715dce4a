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

func (c *column) xorColumn(other *column) *column {
	for word, value := range other {
		c[word] ^= value
	}
	return c
}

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

// swapBits exchanges the bits of lower under mask with those of upper that are width positions higher.
func swapBits(upper, lower uint64, width uint, mask uint64) (_, _ uint64) {
	difference := (upper>>width ^ lower) & mask
	return upper ^ difference<<width, lower ^ difference
}

// transposeSquare swaps the off-diagonal quarters of ever smaller squares. Each loop does that for two sizes, on four
// words that stay in registers.
func transposeSquare(s *[64]uint64) {
	for i := range 16 {
		a, c := swapBits(s[i], s[i+32], 32, 0x00000000ffffffff)
		b, d := swapBits(s[i+16], s[i+48], 32, 0x00000000ffffffff)
		s[i], s[i+16] = swapBits(a, b, 16, 0x0000ffff0000ffff)
		s[i+32], s[i+48] = swapBits(c, d, 16, 0x0000ffff0000ffff)
	}
	for index := range 16 {
		i := (index<<2&48 | index&3) & 51
		a, c := swapBits(s[i], s[i+8], 8, 0x00ff00ff00ff00ff)
		b, d := swapBits(s[i+4], s[i+12], 8, 0x00ff00ff00ff00ff)
		s[i], s[i+4] = swapBits(a, b, 4, 0x0f0f0f0f0f0f0f0f)
		s[i+8], s[i+12] = swapBits(c, d, 4, 0x0f0f0f0f0f0f0f0f)
	}
	for i := 0; i < 61; i += 4 {
		a, c := swapBits(s[i], s[i+2], 2, 0x3333333333333333)
		b, d := swapBits(s[i+1], s[i+3], 2, 0x3333333333333333)
		s[i], s[i+1] = swapBits(a, b, 1, 0x5555555555555555)
		s[i+2], s[i+3] = swapBits(c, d, 1, 0x5555555555555555)
	}
}

// checkMatrix is the public left part of M = [H | I], row by row.
type checkMatrix [checkRowCount * checkRowSize]byte

const checkRowSize = productRowCount / 8

// sumTable holds the sum of each subset of four rows.
type sumTable [16]block

func (t *sumTable) fillTable(rows *[4]block) {
	t[1], t[2], t[3] = rows[0], rows[1], rows[0].xorBlock(rows[1])
	for index := range 4 {
		t[4+index] = t[index].xorBlock(rows[2])
		t[8+index], t[12+index] = t[index].xorBlock(rows[3]), t[4+index].xorBlock(rows[3])
	}
}

// multiplyRows returns M times rows, by the method of the four Russians. Only M selects table entries.
func (m *checkMatrix) multiplyRows(rows *rowMatrix) (product [checkRowCount]block) {
	const chunkSize = 3 // It divides checkRowSize.
	copy(product[:], rows[productRowCount:])
	var tables [2 * chunkSize]sumTable
	for offset := 0; offset < checkRowSize; offset += chunkSize {
		for index := range tables {
			tables[index].fillTable((*[4]block)(rows[8*offset+4*index:]))
		}
		for row := range product {
			selectors := (*[chunkSize]byte)(m[row*checkRowSize+offset:])
			a, b, c := selectors[0], selectors[1], selectors[2]
			product[row] = product[row].xorBlock(tables[0][a&15]).xorBlock(tables[1][a>>4]).xorBlock(tables[2][b&15]).
				xorBlock(tables[3][b>>4]).xorBlock(tables[4][c&15]).xorBlock(tables[5][c>>4])
		}
	}
	clear(tables[:])
	return product
}

// multiplyColumn returns the encoding of M times c.
func (m *checkMatrix) multiplyColumn(c *column) (product [checkRowCount / 8]byte) {
	var encoded [columnSize]byte
	defer clear(encoded[:])
	c.storeBytes(encoded[:])
	copy(product[:], encoded[checkRowSize:])
	for row := range checkRowCount {
		var selector [checkRowSize + 1]byte // The last byte completes a word.
		copy(selector[:checkRowSize], m[row*checkRowSize:])
		var sum uint64
		for word := range len(selector) / 8 {
			sum ^= binary.LittleEndian.Uint64(selector[8*word:]) & c[word]
		}
		product[row/8] ^= computeParity(sum) << (row % 8)
	}
	return product
}

// computeParity does not use bits.OnesCount64, which indexes a table on some processors.
func computeParity(word uint64) byte {
	for width := 32; width > 0; width /= 2 {
		word ^= word >> width
	}
	return byte(word & 1)
}

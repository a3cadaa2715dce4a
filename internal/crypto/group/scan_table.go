package group

// limbBlock is as many limbs as selectBlock can keep in registers.
type limbBlock = [8]uint64

// scanStride is the number of blocks that selectBlock reads per iteration. An iteration adds 20 instructions to the
// 18 per block.
const scanStride = 16

// scanTable is a window of blocks, one of which selectBlock reads in constant time. Each element is the exclusive or of
// a block and the next one, so a block is the exclusive or of the elements from its index on. That takes two
// instructions per limb and no temporary register.
type scanTable [][scanStride]limbBlock

// newScanTables splits blocks into windows of windowSize, which must be a multiple of scanStride.
func newScanTables(blocks []limbBlock, windowSize int) []scanTable {
	elements, tables := make(scanTable, len(blocks)/scanStride), make([]scanTable, len(blocks)/windowSize)
	for index, block := range blocks {
		if (index+1)%windowSize != 0 {
			for limb := range block {
				block[limb] ^= blocks[index+1][limb]
			}
		}
		elements[index/scanStride][index%scanStride] = block
	}
	for window := range tables {
		tables[window] = elements[window*windowSize/scanStride:][:windowSize/scanStride]
	}
	return tables
}

// selectBlock stores the block at index in dst, or the first block for a negative index. It reads every element and
// does not branch on index.
func (t scanTable) selectBlock(dst *limbBlock, index int) {
	var l0, l1, l2, l3, l4, l5, l6, l7 uint64
	distance := int64(index) // It is negative after the element at index. The limbs are cleared until then.
	for stride := range t {
		b := &t[stride]
		mask := uint64((distance - 1) >> 63)
		l0, l1, l2, l3 = (l0^b[0][0])&mask, (l1^b[0][1])&mask, (l2^b[0][2])&mask, (l3^b[0][3])&mask
		l4, l5, l6, l7 = (l4^b[0][4])&mask, (l5^b[0][5])&mask, (l6^b[0][6])&mask, (l7^b[0][7])&mask
		mask = uint64((distance - 2) >> 63)
		l0, l1, l2, l3 = (l0^b[1][0])&mask, (l1^b[1][1])&mask, (l2^b[1][2])&mask, (l3^b[1][3])&mask
		l4, l5, l6, l7 = (l4^b[1][4])&mask, (l5^b[1][5])&mask, (l6^b[1][6])&mask, (l7^b[1][7])&mask
		mask = uint64((distance - 3) >> 63)
		l0, l1, l2, l3 = (l0^b[2][0])&mask, (l1^b[2][1])&mask, (l2^b[2][2])&mask, (l3^b[2][3])&mask
		l4, l5, l6, l7 = (l4^b[2][4])&mask, (l5^b[2][5])&mask, (l6^b[2][6])&mask, (l7^b[2][7])&mask
		mask = uint64((distance - 4) >> 63)
		l0, l1, l2, l3 = (l0^b[3][0])&mask, (l1^b[3][1])&mask, (l2^b[3][2])&mask, (l3^b[3][3])&mask
		l4, l5, l6, l7 = (l4^b[3][4])&mask, (l5^b[3][5])&mask, (l6^b[3][6])&mask, (l7^b[3][7])&mask
		mask = uint64((distance - 5) >> 63)
		l0, l1, l2, l3 = (l0^b[4][0])&mask, (l1^b[4][1])&mask, (l2^b[4][2])&mask, (l3^b[4][3])&mask
		l4, l5, l6, l7 = (l4^b[4][4])&mask, (l5^b[4][5])&mask, (l6^b[4][6])&mask, (l7^b[4][7])&mask
		mask = uint64((distance - 6) >> 63)
		l0, l1, l2, l3 = (l0^b[5][0])&mask, (l1^b[5][1])&mask, (l2^b[5][2])&mask, (l3^b[5][3])&mask
		l4, l5, l6, l7 = (l4^b[5][4])&mask, (l5^b[5][5])&mask, (l6^b[5][6])&mask, (l7^b[5][7])&mask
		mask = uint64((distance - 7) >> 63)
		l0, l1, l2, l3 = (l0^b[6][0])&mask, (l1^b[6][1])&mask, (l2^b[6][2])&mask, (l3^b[6][3])&mask
		l4, l5, l6, l7 = (l4^b[6][4])&mask, (l5^b[6][5])&mask, (l6^b[6][6])&mask, (l7^b[6][7])&mask
		mask = uint64((distance - 8) >> 63)
		l0, l1, l2, l3 = (l0^b[7][0])&mask, (l1^b[7][1])&mask, (l2^b[7][2])&mask, (l3^b[7][3])&mask
		l4, l5, l6, l7 = (l4^b[7][4])&mask, (l5^b[7][5])&mask, (l6^b[7][6])&mask, (l7^b[7][7])&mask
		mask = uint64((distance - 9) >> 63)
		l0, l1, l2, l3 = (l0^b[8][0])&mask, (l1^b[8][1])&mask, (l2^b[8][2])&mask, (l3^b[8][3])&mask
		l4, l5, l6, l7 = (l4^b[8][4])&mask, (l5^b[8][5])&mask, (l6^b[8][6])&mask, (l7^b[8][7])&mask
		mask = uint64((distance - 10) >> 63)
		l0, l1, l2, l3 = (l0^b[9][0])&mask, (l1^b[9][1])&mask, (l2^b[9][2])&mask, (l3^b[9][3])&mask
		l4, l5, l6, l7 = (l4^b[9][4])&mask, (l5^b[9][5])&mask, (l6^b[9][6])&mask, (l7^b[9][7])&mask
		mask = uint64((distance - 11) >> 63)
		l0, l1, l2, l3 = (l0^b[10][0])&mask, (l1^b[10][1])&mask, (l2^b[10][2])&mask, (l3^b[10][3])&mask
		l4, l5, l6, l7 = (l4^b[10][4])&mask, (l5^b[10][5])&mask, (l6^b[10][6])&mask, (l7^b[10][7])&mask
		mask = uint64((distance - 12) >> 63)
		l0, l1, l2, l3 = (l0^b[11][0])&mask, (l1^b[11][1])&mask, (l2^b[11][2])&mask, (l3^b[11][3])&mask
		l4, l5, l6, l7 = (l4^b[11][4])&mask, (l5^b[11][5])&mask, (l6^b[11][6])&mask, (l7^b[11][7])&mask
		mask = uint64((distance - 13) >> 63)
		l0, l1, l2, l3 = (l0^b[12][0])&mask, (l1^b[12][1])&mask, (l2^b[12][2])&mask, (l3^b[12][3])&mask
		l4, l5, l6, l7 = (l4^b[12][4])&mask, (l5^b[12][5])&mask, (l6^b[12][6])&mask, (l7^b[12][7])&mask
		mask = uint64((distance - 14) >> 63)
		l0, l1, l2, l3 = (l0^b[13][0])&mask, (l1^b[13][1])&mask, (l2^b[13][2])&mask, (l3^b[13][3])&mask
		l4, l5, l6, l7 = (l4^b[13][4])&mask, (l5^b[13][5])&mask, (l6^b[13][6])&mask, (l7^b[13][7])&mask
		mask = uint64((distance - 15) >> 63)
		l0, l1, l2, l3 = (l0^b[14][0])&mask, (l1^b[14][1])&mask, (l2^b[14][2])&mask, (l3^b[14][3])&mask
		l4, l5, l6, l7 = (l4^b[14][4])&mask, (l5^b[14][5])&mask, (l6^b[14][6])&mask, (l7^b[14][7])&mask
		mask = uint64((distance - 16) >> 63)
		l0, l1, l2, l3 = (l0^b[15][0])&mask, (l1^b[15][1])&mask, (l2^b[15][2])&mask, (l3^b[15][3])&mask
		l4, l5, l6, l7 = (l4^b[15][4])&mask, (l5^b[15][5])&mask, (l6^b[15][6])&mask, (l7^b[15][7])&mask
		distance -= scanStride
	}
	dst[0], dst[1], dst[2], dst[3], dst[4], dst[5], dst[6], dst[7] = l0, l1, l2, l3, l4, l5, l6, l7
}

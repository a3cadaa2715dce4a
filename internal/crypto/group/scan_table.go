package group

// limbBlock is as many limbs as selectBlock can keep in registers.
type limbBlock = [8]uint64

// scanStride is the number of blocks that selectBlock reads per iteration.
const scanStride = 4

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
		distance -= scanStride
		mask = uint64(distance >> 63)
		l0, l1, l2, l3 = (l0^b[3][0])&mask, (l1^b[3][1])&mask, (l2^b[3][2])&mask, (l3^b[3][3])&mask
		l4, l5, l6, l7 = (l4^b[3][4])&mask, (l5^b[3][5])&mask, (l6^b[3][6])&mask, (l7^b[3][7])&mask
	}
	dst[0], dst[1], dst[2], dst[3], dst[4], dst[5], dst[6], dst[7] = l0, l1, l2, l3, l4, l5, l6, l7
}

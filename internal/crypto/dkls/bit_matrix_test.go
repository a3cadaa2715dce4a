package dkls

import (
	"math/rand/v2"
	"testing"
)

func TestMatrixOperationsMatchTheirDefinitions(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	var columns columnMatrix
	for index := range columns {
		for word := range columns[index] {
			columns[index][word] = random.Uint64()
		}
	}
	var rows rowMatrix
	var matrix checkMatrix
	expandDigest(matrix[:], Digest{})
	columns.transposeInto(&rows)
	rowProduct := matrix.multiplyRows(&rows)
	for index := range columns {
		for row := range rows {
			if rows[row].getBit(index) != columns[index].getBit(row) {
				t.Fatalf("the transposition differs in row %d and column %d", row, index)
			}
		}
		columnProduct := matrix.multiplyColumn(&columns[index])
		for row := range checkRowCount {
			expected := columns[index].getBit(productRowCount + row)
			for bit := range productRowCount {
				expected ^= uint64(matrix[row*checkRowSize+bit/8]>>(bit%8)) & columns[index].getBit(bit)
			}
			if rowProduct[row].getBit(index) != expected || uint64(columnProduct[row/8]>>(row%8)&1) != expected {
				t.Fatalf("a product differs from %d in row %d and column %d", expected, row, index)
			}
		}
	}
}

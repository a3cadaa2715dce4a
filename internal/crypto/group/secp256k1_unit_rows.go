package group

import "sync"

// unitRowSums is the memory of combineUnitRows.
type unitRowSums struct {
	// images holds a row times each power of secpLambda, and sums holds a row for each position.
	images, sums []affinePoint
}

var unitRowSumsPool = sync.Pool{New: func() any { return new(unitRowSums) }}

// combineUnitRows implements CombineRows on secp256k1, for weights whose positions ascend. The digits of a row have
// different positions, so all their additions in all columns are independent and fill affine batches. Horner's rule
// then combines the positions of each column.
func combineUnitRows(weights []unitWeight, rows [][]Point) []Point {
	batch, memory := getAffineBatch(), unitRowSumsPool.Get().(*unitRowSums)
	defer affineBatchPool.Put(batch)
	defer unitRowSumsPool.Put(memory)
	columnCount, length := len(rows[0]), 0
	for _, weight := range weights {
		length = max(length, weight[len(weight)-1].position+1)
	}
	memory.images = resizeBuffer(memory.images, unitExponentCount*columnCount)
	memory.sums = resizeBuffer(memory.sums, length*columnCount)
	images, sums := memory.images, memory.sums
	clear(sums)
	for index, row := range rows {
		storeNormalizedPoints(images, row[:columnCount])
		for column, point := range images[:columnCount] {
			// The three cube roots of 1 sum to zero.
			once, twice := &images[columnCount+column], &images[2*columnCount+column]
			once.x.multiplyElements(&point.x, &secpBeta)
			twice.x.addElements(&point.x, &once.x).negateElement(&twice.x)
			once.y, twice.y = point.y, point.y
		}
		for _, digit := range weights[index] {
			targets, addends := sums[digit.position*columnCount:], images[digit.exponent*columnCount:]
			for column := range columnCount {
				batch.addSignedPoint(&targets[column], &addends[column], digit.isNegative)
			}
		}
		batch.flushAdditions()
	}
	totals := make([]Point, columnCount)
	for column := range totals {
		var total jacobianPoint
		for position := length - 1; position >= 0; position-- {
			total.MultiplyByPowerOfTwo(1, &total).addAffinePoint(&sums[position*columnCount+column])
		}
		totals[column] = total.convertToPoint()
	}
	return convertToProjectivePoints(normalizePoints(totals))
}

package dkls

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// The VOLE turns one extension into additive shares of χ·k and χ·x, for the receiver's random χ and the sender's
// inputs k and x. A third component masks the check that the sender used one α in every row.

const (
	inputCount     = 2
	componentCount = inputCount + 1
	productRowSize = componentCount * scalarSize
)

// The layout of a Multiply part: Q, η, μ, γ, and the commitments C and C'.
const (
	etaOffset         = productRowCount * productRowSize
	muOffset          = etaOffset + scalarSize
	gammaOffset       = muOffset + sha256.Size
	commitmentsOffset = gammaOffset + inputCount*scalarSize
	multiplySize      = commitmentsOffset + inputCount*pointSize
)

// productShares holds (c, c') at the sender, and (d, d') at the receiver.
type productShares [inputCount]element

type padMatrix [productRowCount][componentCount]element

// voleWorkspace holds the large temporary values of one multiplication.
type voleWorkspace struct {
	// rows holds p at the sender, and o at the receiver.
	rows padMatrix
	// scalars first holds the input of μ, and then the gadget g.
	scalars [productRowCount * scalarSize]byte
}

var workspaces = sync.Pool{New: func() any { return new(voleWorkspace) }}

func (w *voleWorkspace) releaseWorkspace() {
	*w = voleWorkspace{}
	workspaces.Put(w)
}

// computeRowsDigest stands for Q in the challenges and in the part's digest. extendDigest covers the pair ID.
func computeRowsDigest(extendDigest Digest, multiply []byte) Digest {
	return computeDigest("product-rows", extendDigest[:], multiply[:etaOffset])
}

// checkWeights holds the first two components of θ, each times 2^256.
type checkWeights [inputCount]element

func deriveCheckWeights(rowsDigest Digest) (weights checkWeights) {
	for component := range weights {
		weights[component] = computeElement("check-weight", rowsDigest[:], []byte{byte(component)}).multiplyByRadix()
	}
	return weights
}

// combineRow returns ⟨θ, row⟩.
func (w *checkWeights) combineRow(row *[componentCount]element) element {
	var sum productSum
	sum.addProduct(&w[0], &row[0])
	sum.addProduct(&w[1], &row[1])
	return sum.divideByRadix().addElement(row[inputCount])
}

func (w *voleWorkspace) computeMu(rowsDigest Digest) Digest {
	return computeDigest("product-check", rowsDigest[:], w.scalars[:])
}

// sumRows derives the gadget g, and returns Σ g[m]·rows[m] and Σ g[m]·choices[m].
func (w *voleWorkspace) sumRows(rowsDigest Digest, multiply []byte, choices *column) (productShares, element) {
	expandDigest(w.scalars[:], computeDigest("gadget", rowsDigest[:], multiply[etaOffset:gammaOffset]))
	var sums [inputCount]productSum
	var chi productSum
	for index := range w.rows {
		weight := loadElement(w.scalars[index*scalarSize:])
		sums[0].addProduct(&weight, &w.rows[index][0])
		sums[1].addProduct(&weight, &w.rows[index][1])
		if choices != nil {
			chi.addMultiple(&weight, choices.getBit(index))
		}
	}
	return productShares{sums[0].reduceSum(), sums[1].reduceSum()}, chi.reduceSum()
}

// derivePads stores pad(m, rows[m] ⊕ offset) in pads[m], for each m.
func derivePads(pads *padMatrix, extendDigest Digest, rows *rowMatrix, offset block) {
	hasher := newBlockHasher(computeDigest("pads", extendDigest[:]))
	defer hasher.eraseSecrets()
	for firstIndex := 0; firstIndex < productRowCount; firstIndex += laneCount {
		state := hasher.hashBlocks(rows[:], firstIndex, offset)
		for lane := range laneCount {
			state.loadPads(lane, &pads[firstIndex+lane])
		}
	}
}

// buildProduct returns the sender's Multiply part, computeRowsDigest of it, and the sender's shares.
func (e *senderExtension) buildProduct(
	extendDigest Digest, seed *Seed, inputs *[inputCount]element,
) (multiply []byte, rowsDigest Digest, shares productShares) {
	var alpha [componentCount]element
	defer clear(alpha[:])
	for component := range alpha {
		alpha[component] = computeElement("alpha", extendDigest[:], seed[:], []byte{byte(component)})
	}
	multiply = make([]byte, commitmentsOffset, multiplySize)
	workspace, other := workspaces.Get().(*voleWorkspace), workspaces.Get().(*voleWorkspace)
	defer workspace.releaseWorkspace()
	derivePads(&workspace.rows, extendDigest, &e.rows, block{})
	derivePads(&other.rows, extendDigest, &e.rows, e.delta)
	for index := range workspace.rows {
		for component := range alpha {
			workspace.rows[index][component].subtractElement(other.rows[index][component]).addElement(alpha[component]).
				storeBytes(multiply[index*productRowSize+component*scalarSize:])
		}
	}
	other.releaseWorkspace()

	rowsDigest = computeRowsDigest(extendDigest, multiply)
	weights := deriveCheckWeights(rowsDigest)
	weights.combineRow(&alpha).storeBytes(multiply[etaOffset:])
	for index := range workspace.rows {
		weights.combineRow(&workspace.rows[index]).storeBytes(workspace.scalars[index*scalarSize:])
	}
	mu := workspace.computeMu(rowsDigest)
	copy(multiply[muOffset:], mu[:])

	shares, _ = workspace.sumRows(rowsDigest, multiply, nil)
	var scalars [inputCount]group.Scalar
	for component := range shares {
		shares[component] = element{}.subtractElement(shares[component])
		scalars[component] = shares[component].convertToScalar()
		inputs[component].subtractElement(alpha[component]).storeBytes(multiply[gammaOffset+component*scalarSize:])
	}
	defer eraseScalars(scalars[:]...)
	return group.AppendPoints(multiply, group.MultiplyBaseEach(curve, scalars[:])), rowsDigest, shares
}

// product is a decoded Multiply part.
type product struct {
	encoded     []byte
	commitments []group.Point
}

func decodeProduct(multiply []byte) (*product, error) {
	if len(multiply) != multiplySize {
		return nil, fmt.Errorf("the Multiply part has %d bytes, expected %d", len(multiply), multiplySize)
	}
	if !areScalarsCanonical(multiply[:muOffset]) || !areScalarsCanonical(multiply[gammaOffset:commitmentsOffset]) {
		return nil, errors.New("the Multiply part has a scalar that is not below the group order")
	}
	commitments, err := group.DecodePoints(curve, multiply[commitmentsOffset:])
	if err != nil {
		return nil, fmt.Errorf("a commitment of the Multiply part: %w", err)
	}
	return &product{multiply, commitments}, nil
}

// receivedProduct is the receiver's result of the VOLE. It may be used only once isValid has accepted it. Whether that
// does can depend on bits of β, so only SetupCache and Evidence may call it.
type receivedProduct struct {
	chi    element
	shares productShares
	// hasValidMu is the result of the first check.
	hasValidMu bool
	// The sender must have multiplied χ by the logarithms of inputs, with its shares in commitments.
	inputs, commitments [inputCount]group.Point
}

func (e *receiverExtension) receiveProduct(
	extendDigest, rowsDigest Digest, p *product, inputs [inputCount]group.Point,
) *receivedProduct {
	workspace := workspaces.Get().(*voleWorkspace)
	defer workspace.releaseWorkspace()
	derivePads(&workspace.rows, extendDigest, &e.rows, block{})
	weights, eta := deriveCheckWeights(rowsDigest), loadElement(p.encoded[etaOffset:])
	for index := range workspace.rows {
		row, mask := &workspace.rows[index], -e.choices.getBit(index)
		for component := range row {
			correction := loadElement(p.encoded[index*productRowSize+component*scalarSize:]).applyMask(mask)
			row[component] = row[component].addElement(correction)
		}
		weights.combineRow(row).subtractElement(eta.applyMask(mask)).storeBytes(workspace.scalars[index*scalarSize:])
	}
	mu := workspace.computeMu(rowsDigest)
	result := &receivedProduct{hasValidMu: subtle.ConstantTimeCompare(mu[:], p.encoded[muOffset:gammaOffset]) == 1,
		inputs: inputs, commitments: [inputCount]group.Point(p.commitments)}
	result.shares, result.chi = workspace.sumRows(rowsDigest, p.encoded, &e.choices)
	for component := range result.shares {
		var sum productSum
		sum.addProduct(&result.chi, new(loadElement(p.encoded[gammaOffset+component*scalarSize:])))
		result.shares[component] = result.shares[component].addElement(sum.reduceSum())
	}
	return result
}

// isValid checks μ and both equations χ·input = commitment + share·G, always all three.
func (p *receivedProduct) isValid() bool {
	chi, isValid := p.chi.convertToScalar(), p.hasValidMu
	defer eraseScalars(chi)
	for component, input := range p.inputs {
		share := p.shares[component].convertToScalar()
		expected := curve.NewPoint().MultiplyBase(share)
		eraseScalars(share)
		isValid = expected.Add(expected, p.commitments[component]).Equal(curve.NewPoint().Multiply(chi, input)) && isValid
	}
	return isValid
}

// areProductsValid reports whether isValid holds for all products, at half the cost. It sums their equations under
// 128-bit weights from a new seed, so it accepts an invalid one with probability 2^-128.
func areProductsValid(products []*receivedProduct, seed *Seed) bool {
	const weightSize = 16
	var secretTerms, publicTerms linearCombination
	shareSum, hasValidMus := curve.NewScalar(), true
	for position, p := range products {
		weights, chi := computeDigest("batch-weights", seed[:], []byte{byte(position)}), p.chi.convertToScalar()
		for component, input := range p.inputs {
			weight := group.ConvertBigEndian(curve, weights[component*weightSize:][:weightSize])
			share := p.shares[component].convertToScalar()
			shareSum.Add(shareSum, share.Multiply(share, weight))
			eraseScalars(share)
			secretTerms.addTerm(curve.NewScalar().Multiply(chi, weight), input)
			publicTerms.addTerm(weight, p.commitments[component])
		}
		eraseScalars(chi)
		hasValidMus = hasValidMus && p.hasValidMu
	}
	defer eraseScalars(append(secretTerms.scalars, shareSum)...)
	expected := curve.NewPoint().MultiplyBase(shareSum)
	return expected.Add(expected, publicTerms.computeSum()).
		Equal(curve.SumSecretProducts(secretTerms.scalars, secretTerms.points)) && hasValidMus
}

func eraseScalars(scalars ...group.Scalar) {
	for _, s := range scalars {
		s.SetUint64(0)
	}
}

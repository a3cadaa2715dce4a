package protocol

import (
	"bytes"
	"slices"
)

// maxPadPathSize covers a batch of MaxPadBatchSize pads in a tree of MaxPadRangeCount batches.
const maxPadPathSize = 16 * len(Digest{})

// padTree is a Merkle tree in the layout of a binary heap: node i is the parent of 2i and 2i+1, and the leaves fill the
// second half. A parent hashes its children in ascending order, so a path needs no positions.
type padTree []Digest

// newPadTree takes at least one leaf.
func newPadTree(leafCount int, computeLeaf func(index int) Digest) padTree {
	tree := make(padTree, 2*leafCount)
	for index := range leafCount {
		tree[leafCount+index] = computeLeaf(index)
	}
	for node := leafCount - 1; node > 0; node-- {
		tree[node] = computePadNode(tree[2*node][:], tree[2*node+1][:])
	}
	return tree
}

func computePadNode(first, second []byte) Digest {
	if bytes.Compare(first, second) > 0 {
		first, second = second, first
	}
	return ComputeDigest("pad-node", first, second)
}

func (t padTree) getRoot() Digest { return t[1] }

// appendPath appends the siblings of a leaf and of its ancestors.
func (t padTree) appendPath(path []byte, leafIndex int) []byte {
	for node := len(t)/2 + leafIndex; node > 1; node /= 2 {
		path = append(path, t[node^1][:]...)
	}
	return path
}

// computePadRoot returns the root that path leads to from node.
func computePadRoot(node Digest, path []byte) Digest {
	for sibling := range slices.Chunk(path, len(Digest{})) {
		node = computePadNode(node[:], sibling)
	}
	return node
}

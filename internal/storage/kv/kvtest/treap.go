package kvtest

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// treap is an immutable ordered map. Mutations return a new root that shares nodes
// with the old one, so snapshots and clones of a Memory take constant time. The nil
// pointer is the empty map.
type treap struct {
	key         string
	value       []byte
	priority    uint64
	left, right *treap
}

func (t *treap) get(key string) ([]byte, bool) {
	for t != nil {
		switch {
		case key < t.key:
			t = t.left
		case key > t.key:
			t = t.right
		default:
			return t.value, true
		}
	}
	return nil, false
}

func (t *treap) set(key string, value []byte) *treap {
	digest := sha256.Sum256([]byte(key))
	return t.insert(treap{key: key, value: value, priority: binary.BigEndian.Uint64(digest[:])})
}

// insert relies on the priority being a function of the key: an existing node with
// leaf.key is reached before any node of lower priority.
func (t *treap) insert(leaf treap) *treap {
	if t == nil || leaf.priority > t.priority {
		leaf.left, leaf.right = t.split(leaf.key)
		return &leaf
	}
	node := *t
	switch {
	case leaf.key < t.key:
		node.left = t.left.insert(leaf)
	case leaf.key > t.key:
		node.right = t.right.insert(leaf)
	default:
		node.value = leaf.value
	}
	return &node
}

func (t *treap) deleteRange(start, end string) *treap {
	below, rest := t.split(start)
	_, above := rest.split(end)
	return below.join(above)
}

// split returns the maps of the keys less than key and of all other keys.
func (t *treap) split(key string) (below, rest *treap) {
	if t == nil {
		return nil, nil
	}
	node := *t
	if t.key < key {
		node.right, rest = t.right.split(key)
		return &node, rest
	}
	below, node.left = t.left.split(key)
	return below, &node
}

// join returns the union of t and above, whose keys are all greater than those of t.
func (t *treap) join(above *treap) *treap {
	switch {
	case t == nil:
		return above
	case above == nil:
		return t
	case t.priority > above.priority:
		node := *t
		node.right = t.right.join(above)
		return &node
	default:
		node := *above
		node.left = t.join(above.left)
		return &node
	}
}

func (t *treap) traverseRange(start, end []byte, visit kv.Visitor) (more bool, err error) {
	switch {
	case t == nil:
		return true, nil
	case t.key < string(start):
		return t.right.traverseRange(start, end, visit)
	case end != nil && t.key >= string(end):
		return t.left.traverseRange(start, end, visit)
	}
	if more, err := t.left.traverseRange(start, end, visit); !more || err != nil {
		return false, err
	}
	if more, err := visit([]byte(t.key), t.value); !more || err != nil {
		return false, err
	}
	return t.right.traverseRange(start, end, visit)
}

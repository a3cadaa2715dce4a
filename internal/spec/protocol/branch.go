package protocol

import "github.com/fuller-keyforge/keyforge/internal/spec/wire"

// BranchID names the latest recovery of a ledger. It is zero for a ledger without one.
type BranchID [16]byte

// Transcode implements wire.Value. A zero ID is an absent optional value.
func (id *BranchID) Transcode(c *wire.Codec) {
	isPresent := *id != BranchID{}
	c.Bool(&isPresent)
	if !isPresent {
		return
	}
	c.Fixed(id[:])
	if *id == (BranchID{}) {
		c.Fail("the branch is present and zero")
	}
}

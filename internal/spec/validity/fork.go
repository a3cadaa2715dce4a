package validity

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ForkError reports two certified checkpoints that conflict. Some replica has signed both branches.
type ForkError struct{ fork record.Fork }

func (e *ForkError) Error() string {
	return fmt.Sprintf("the certified checkpoint of size %d does not extend the certified one of size %d",
		e.fork.Larger.Size, e.fork.Smaller.Size)
}

// GetProof returns the self-contained proof of the conflict.
func (e *ForkError) GetProof() *record.Fork { return &e.fork }

// VerifyExtension checks that c extends older. proof leads to c from prefixRoot, which the prover claims to be c's root
// at the size of older. The error is a *ForkError if that claim is true and the roots differ.
func (c *CertifiedCheckpoint) VerifyExtension(
	older *CertifiedCheckpoint, prefixRoot protocol.Digest, proof record.Proof,
) error {
	err := c.GetSigned().VerifyConsistency(&record.Checkpoint{Size: older.GetSize(), Root: prefixRoot}, proof)
	if err != nil || prefixRoot == older.GetSigned().Root {
		return err
	}
	return &ForkError{record.Fork{Smaller: *older.GetSigned(), Larger: *c.GetSigned(), PrefixRoot: prefixRoot,
		ConsistencyProof: wire.Hex(proof)}}
}

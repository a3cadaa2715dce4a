package protocol

import "github.com/fuller-keyforge/keyforge/internal/crypto/group"

// GetTestWeights returns the secret weights of the combination's test.
func (c *PadCombination) GetTestWeights() []group.Scalar { return c.testWeights }

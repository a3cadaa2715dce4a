package pve

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/group"
)

func TestCombinedEquationHoldsUnlessErrorsAreAdded(t *testing.T) {
	runPerGroup(t, func(t *testing.T, g group.Group) {
		var claims []*Claim
		for seed := range byte(3) {
			f := newFixture(g, seed, 2)
			claim, err := DecodeClaim(f.statement, f.encryptShares(t), nil)
			if err != nil {
				t.Fatal(err)
			}
			claims = append(claims, claim)
		}
		if !verifyCombination(claims) {
			t.Fatal("the combination of valid equations does not hold")
		}
		// The errors G and -G would cancel in an unweighted sum.
		one := g.NewScalar().SetUint64(1)
		claims[1].equation.base.Add(claims[1].equation.base, one)
		claims[2].equation.base.Subtract(claims[2].equation.base, one)
		if _, errs := VerifyClaims(claims); errs[0] != nil || errs[1] == nil || errs[2] == nil {
			t.Fatalf("errors are %v, expected one for each of the last two claims", errs)
		}
	})
}

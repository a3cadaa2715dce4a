package pve

import "testing"

func TestCombinedEquationHoldsUnlessErrorsAreAdded(t *testing.T) {
	runPerScheme(t, func(t *testing.T, scheme Scheme) {
		g := scheme.Group
		var claims []*Claim
		for seed := range byte(3) {
			f := newFixture(scheme, seed, 2)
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
		claims[1].shareEquation.base.Add(claims[1].shareEquation.base, one)
		claims[2].shareEquation.base.Subtract(claims[2].shareEquation.base, one)
		if _, errs := VerifyClaims(claims); errs[0] != nil || errs[1] == nil || errs[2] == nil {
			t.Fatalf("errors are %v, expected one for each of the last two claims", errs)
		}
	})
}

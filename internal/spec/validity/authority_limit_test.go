package validity_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestAuthorityChangesDoNotEnd(t *testing.T) {
	const changeCount = 1000
	authority := ledgertest.NewCluster(4, 4, 3).Genesis.GetAuthority()
	knownissue.Bug{Name: "authority-changes-end"}.ExpectFailure(t, func() (err error) {
		for number := range changeCount {
			change := ledgertest.NewVRFKeyChange(authority, fmt.Sprint("vrf-", number))
			authority, err = validity.ExtendAuthority(authority, wire.Encode(ledgertest.SignCurrentAction(authority, change)))
			if err != nil && !strings.Contains(err.Error(), "exceed the limit") {
				t.Fatalf("change %d: %v", number+1, err)
			} else if err != nil {
				return err
			}
		}
		return nil
	})
}

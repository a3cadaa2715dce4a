package operator

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestRefusalOfAnXOnlyGrantNamesTheFullKey(t *testing.T) {
	curve, query := group.Secp256k1Group, new(exportQuery)
	query.PublicKey = curve.NewPoint().MultiplyBase(curve.NewScalar().SetUint64(1)).AppendPublic(nil)
	err := query.checkGrant(nil, &protocol.Grant{Authorization: protocol.Authorization{PublicKey: query.PublicKey[1:]}})
	if expected := fmt.Sprintf("--public-key %x", query.PublicKey); !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("the error is %v, expected %q", err, expected)
	}
}

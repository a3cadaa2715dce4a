package operator

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestGrantWithoutTheFirstByteIsRefusedForAnUnpinnedOrEd25519Key(t *testing.T) {
	for curve, pins := range map[group.Group][]protocol.Digest{group.Secp256k1Group: nil, group.Ed25519Group: {{1}}} {
		query := &exportQuery{pins: pins}
		query.PublicKey = curve.NewPoint().MultiplyBase(curve.NewScalar().SetUint64(1)).AppendPublic(nil)
		err := query.checkGrant(nil, &protocol.Grant{Authorization: protocol.Authorization{PublicKey: query.PublicKey[1:]}})
		if expected := fmt.Sprintf("is for key %x", query.PublicKey[1:]); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

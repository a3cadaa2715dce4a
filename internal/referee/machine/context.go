package machine

import (
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// Context holds the dependencies of the packages that do not declare their own.
type Context struct {
	*Scope
	Reader[*ledger.View]
	SigningKey *signature.PrivateKey
	GetVRFKey  func(openIndex uint64) *signature.PrivateKey
}

package state

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// HasVersion3Rules reports whether the next record follows the rules of protocol version 3. Once true, it stays true.
func (v *View) HasVersion3Rules() bool { return v.highestVersion >= protocol.Version3 }

// HasVersion4Rules reports whether the next record follows the rules of protocol version 4. Once true, it stays true.
func (v *View) HasVersion4Rules() bool { return v.highestVersion >= protocol.Version4 }

// HasVersion5Rules reports whether the next record follows the rules of protocol version 5. Once true, it stays true.
func (v *View) HasVersion5Rules() bool { return v.highestVersion >= protocol.Version5 }

package relay

import "github.com/fuller-keyforge/keyforge/internal/referee/machine"

// KeyRequested submits a request on a replica that does not lead.
type KeyRequested struct{ *machine.KeyRequest }

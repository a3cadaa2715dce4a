package relay

import "github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"

// KeyRequested submits a request on a replica that does not lead.
type KeyRequested struct{ *machine.KeyRequest }

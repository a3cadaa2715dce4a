package machine

import "github.com/fuller-keyforge/keyforge/internal/spec/record"

// Proposed reports that this replica is about to propose a record.
type Proposed struct{ Body record.Body }

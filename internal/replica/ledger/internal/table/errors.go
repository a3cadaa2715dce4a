package table

import (
	"errors"
	"fmt"
)

// ErrNotFound is wrapped by queries for something that the view does not contain.
var ErrNotFound = errors.New("not found")

// ErrPruned is the ErrNotFound of an entry or a session that the replicas have dropped.
var ErrPruned = fmt.Errorf("%w: it is pruned, so only an archive has it", ErrNotFound)

// ErrStorage is wrapped by a failure of the local store, which no record and no argument of a query can cause.
var ErrStorage = errors.New("storage failure")

// ErrRow is wrapped if a row that the ledger refers to is absent, or cannot be decoded. The store detects its own
// damage, so every replica may have the same error, and a query's caller must not stop the replica for it.
var ErrRow = errors.New("inconsistent ledger")

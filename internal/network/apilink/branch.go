package apilink

import (
	"fmt"
	"net/http"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// branchHeader carries the record.Branch of the ledger behind a ListVerdicts response.
const branchHeader = "Keyforge-Branch"

// SetBranch adds branch to a response's header.
func SetBranch(header http.Header, branch record.Branch) {
	header.Set(branchHeader, fmt.Sprintf("%d %d", branch.ID, branch.CommonSize))
}

// ParseBranch returns the branch in a response's header.
func ParseBranch(header http.Header) (branch record.Branch) {
	_, _ = fmt.Sscan(header.Get(branchHeader), &branch.ID, &branch.CommonSize)
	return branch
}

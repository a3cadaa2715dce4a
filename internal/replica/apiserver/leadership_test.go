package apiserver_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
)

func TestTenantCannotTransferLeadership(t *testing.T) {
	_, err := startService(t).openClient(t, "alice", client.Config{}).TransferLeader(t.Context(), "referee-2")
	requireError(t, err, client.ErrAccessDenied, "administrator")
}

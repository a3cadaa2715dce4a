package authority_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestVersion5CommitsAnAdoptedChangeWithAReusedKey(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.Version4})
	auditor, authority := ledgertest.NewParty("auditor"), c.Genesis.GetAuthority()
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: auditor}))
	change := record.NewChangeAuthority(authority)
	change.Nodes = []protocol.Party{{Name: c.Genesis.Coordinators[0].Name, Key: auditor.Key}}
	validity.LearnAuthority(c.Authorities[c.Followers[0].GetStatus().Name],
		[][]byte{wire.Encode(ledgertest.SignCurrentAction(authority, change))})
	c.Loop.Advance(6 * time.Second)
	if !hasProblem(c.Leader, "lacks authority change 1") {
		t.Fatalf("the problems are %v, expected that version 4 rejects the change", c.Leader.GetStatus().Problems)
	}

	c.RequireSuccess(c.SubmitAction(&record.SetProtocolVersion{Version: protocol.Version5}))
	c.Loop.Advance(time.Second)
	requireAuthorityEverywhere(c, 1)
	c.RequireSuccess(c.SubmitAction(ledgertest.NewAdministratorChange(c.Leader.GetView().GetAuthority(), "dana")))
}

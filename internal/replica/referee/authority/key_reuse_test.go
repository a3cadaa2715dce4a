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

func TestLeaderCommitsAnAdoptedChangeWithAReusedKey(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	auditor, authority := ledgertest.NewParty("auditor"), c.Genesis.GetAuthority()
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: auditor}))
	change := record.NewChangeAuthority(authority)
	change.Nodes = []protocol.Party{{Name: c.Genesis.Coordinators[0].Name, Key: auditor.Key}}
	validity.LearnAuthority(c.Authorities[c.Followers[0].GetStatus().Name],
		[][]byte{wire.Encode(ledgertest.SignCurrentAction(authority, change))})
	c.Loop.Advance(6 * time.Second)

	requireAuthorityEverywhere(c, 1)
	c.RequireSuccess(c.SubmitAction(ledgertest.NewAdministratorChange(c.Leader.GetView().GetAuthority(), "dana")))
}

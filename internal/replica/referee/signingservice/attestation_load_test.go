package signingservice_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/linkattestation"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestAttestationsOfManyTenantsTakeTurnsAlsoBesideSilentOperators(t *testing.T) {
	const tenantCount, maxNewRoundCount = 40, 16
	f := startEnrolledCluster(t, refereetest.Options{})
	for index := range tenantCount {
		f.switchToNewTenant(fmt.Sprint("attesting-", index))
		f.enrollApprovers(protocoltest.NewKey("next").GetSigner())
	}
	for _, isSilent := range []bool{true, false} {
		roots, signedCount := make(map[protocol.Digest]bool), 0
		f.Intercept = func(m *refereetest.Message) {
			if query, isQuery := m.Content.(*message.LinkQuery); isQuery {
				roots[query.NonceRoot], m.Delay, m.IsDropped = true, 50*time.Millisecond, isSilent
			}
		}
		for index := range tenantCount {
			f.Leader.AttestLink(fmt.Sprint("attesting-", index), protocol.Digest{},
				func(result linkattestation.Result, err error) {
					f.RequireSuccess(err)
					signedCount += min(len(result.Signatures), 1)
				})
		}
		f.Loop.Advance(40 * time.Millisecond)
		f.RequireEqual("rounds before the first answer", len(roots), maxNewRoundCount)
		f.Loop.Advance(400 * time.Millisecond)
		f.RequireEqual("rounds after two repetitions", len(roots), tenantCount)
		if f.Loop.Advance(3 * time.Second); !isSilent {
			f.RequireEqual("results with signatures", signedCount, tenantCount)
		}
	}
}

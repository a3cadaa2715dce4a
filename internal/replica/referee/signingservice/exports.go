package signingservice

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// StartExportServer starts a replica's machine for message.ExportQuery. It does not respond without a quorum.
func StartExportServer(c *Context) {
	machine.HandleMessage(c, machine.RoleOperator, func(from machine.Peer, query *message.ExportQuery) {
		c.RequestReadBarrier(func(err error) {
			if err == nil {
				serveExportQuery(c, from, query)
			}
		})
	})
}

func serveExportQuery(c *Context, from machine.Peer, query *message.ExportQuery) {
	response := &message.ExportResponse{QueryID: query.QueryID}
	var requestIndex uint64
	c.OffloadRead(func(view Ledger) (err error) {
		if response.IsEnrolled, requestIndex, err = readExportState(view, query.PublicKey); errors.Is(err,
			ledger.ErrNotFound) {
			return nil
		}
		return err
	}, func() {
		if requestIndex == 0 {
			c.Send(from.Key, response)
			return
		}
		c.RequestCertifiedEntry(requestIndex, record.CertificationQuorum, func(request *record.CertifiedEntry, err error) {
			response.Request = request
			if err == nil {
				c.Send(from.Key, response)
			}
		})
	})
}

func readExportState(view Ledger, publicKey []byte) (isEnrolled bool, requestIndex uint64, err error) {
	vault, err := view.FindVaultByPublicKey(publicKey)
	if err != nil {
		return false, 0, err
	}
	enrollment, err := view.GetEnrollment(vault.Owner.Tenant)
	if err != nil || enrollment.Active == nil {
		return false, 0, err
	}
	requestIndex, err = view.FindExportRequest(publicKey)
	return true, requestIndex, err
}

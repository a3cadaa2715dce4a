package signingservice

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// StartExportServer starts a replica's machine for message.ExportQuery. It does not respond without a quorum
// or a read lease.
func StartExportServer(c *Context) {
	machine.HandleMessage(c, machine.RoleOperator, func(from machine.Peer, query *message.ExportQuery) {
		c.RequestReadBarrier(func(err error) {
			if err == nil && c.HasReadLease() {
				serveExportQuery(c, from, query)
			}
		})
	})
}

func serveExportQuery(c *Context, from machine.Peer, query *message.ExportQuery) {
	response := &message.ExportResponse{QueryID: query.QueryID}
	var requestIndex uint64
	view := c.GetView()
	c.OffloadQuery(from.Key, func() (_ message.Message, err error) {
		response.IsEnrolled, requestIndex, err = readExportState(view, query.PublicKey)
		return nil, err
	}, func(_ message.Message, err error) {
		switch {
		case err != nil && !errors.Is(err, ledger.ErrNotFound):
			c.ReportFailure(err)
		case requestIndex == 0:
			c.Send(from.Key, response)
		default:
			c.ServeCertifiedEntry(from.Key, requestIndex, record.CertificationQuorum,
				func(request *record.CertifiedEntry) message.Message {
					response.Request = request
					return response
				})
		}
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

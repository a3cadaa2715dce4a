package ledger

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// CertifiedLog is a log.Certified with the view that it proves from. It is immutable and safe for concurrent use.
type CertifiedLog struct {
	log.Certified
	view *View
}

// NewCertifiedLog requires a view that extends checkpoint.
func NewCertifiedLog(view *View, checkpoint *validity.CertifiedCheckpoint) *CertifiedLog {
	return &CertifiedLog{log.NewCertified(&view.Log, checkpoint), view}
}

// GetView returns a view that extends the checkpoint.
func (l *CertifiedLog) GetView() *View { return l.view }

// AttachCheckpoint is NewCertifiedLog for the view.
func (v *View) AttachCheckpoint(checkpoint *validity.CertifiedCheckpoint) *CertifiedLog {
	return NewCertifiedLog(v, checkpoint)
}

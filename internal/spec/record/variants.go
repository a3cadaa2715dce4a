package record

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// A variant is the record kind of a body with fields that a later protocol version has added. The body's own Transcode
// omits them, so earlier records keep their encoding. A variant exists only inside Record.Transcode.
type variant interface {
	Body
	getBase() Body
}

// selectVariant returns the kind that encodes all fields that are set in body.
func selectVariant(body Body) Body {
	switch body := body.(type) {
	case *Issue:
		return chooseBody(len(body.Verifications) > 0, (*verifiedIssue)(body), body)
	case *Admit:
		return chooseBody(body.TicketProof != nil, (*provedAdmit)(body), body)
	case *RegisterEpoch:
		return chooseBody(body.Rotation != nil, (*rotatedEpoch)(body), body)
	case *Open:
		if body.Scheme == protocol.SchemeECDSA {
			return (*ecdsaOpen)(body)
		}
		return chooseBody(body.Pin != protocol.Digest{}, (*pinnedOpen)(body), body)
	case *Enroll:
		return chooseBody(len(body.RecoveryKey) > 0, (*chainEnroll)(body), body)
	case *SpendingRequest:
		if body.Approvals != nil {
			return chooseBody(body.Approvals.PolicyEpoch != 0, (*epochRequest)(body), (*approvedRequest)(body))
		}
		return chooseBody(body.Opening != nil, (*openedRequest)(body), body)
	case *RequestClosing:
		return chooseBody(body.Approval != nil, (*approvedClosing)(body), body)
	case *RequestRedraw:
		return chooseBody(body.Approval != nil, (*approvedRedraw)(body), body)
	case *ExtendChain:
		if body.Binding != nil {
			return (*boundLink)(body)
		}
		return chooseBody(body.IsReturned, (*returnedLink)(body), body)
	case *Backup:
		return chooseBody(body.Counted != nil, (*limitedBackup)(body), body)
	}
	return body
}

func chooseBody(hasAddedFields bool, extended variant, base Body) Body {
	if hasAddedFields {
		return extended
	}
	return base
}

// transcodeRequired transcodes a pointer field that is set in every value of a variant.
func transcodeRequired[T any, P wire.Pointer[T]](c *wire.Codec, field *P) {
	if c.IsDecoding() {
		*field = new(T)
	}
	(*field).Transcode(c)
}

type (
	pinnedOpen      Open
	ecdsaOpen       Open
	chainEnroll     Enroll
	openedRequest   SpendingRequest
	approvedRequest SpendingRequest
	epochRequest    SpendingRequest
	approvedClosing RequestClosing
	approvedRedraw  RequestRedraw
	limitedBackup   Backup
	returnedLink    ExtendChain
	boundLink       ExtendChain
)

func (i *verifiedIssue) getBase() Body   { return (*Issue)(i) }
func (a *provedAdmit) getBase() Body     { return (*Admit)(a) }
func (o *pinnedOpen) getBase() Body      { return (*Open)(o) }
func (o *ecdsaOpen) getBase() Body       { return (*Open)(o) }
func (e *chainEnroll) getBase() Body     { return (*Enroll)(e) }
func (r *openedRequest) getBase() Body   { return (*SpendingRequest)(r) }
func (r *approvedRequest) getBase() Body { return (*SpendingRequest)(r) }
func (r *epochRequest) getBase() Body    { return (*SpendingRequest)(r) }
func (r *approvedClosing) getBase() Body { return (*RequestClosing)(r) }
func (r *approvedRedraw) getBase() Body  { return (*RequestRedraw)(r) }
func (b *limitedBackup) getBase() Body   { return (*Backup)(b) }
func (e *returnedLink) getBase() Body    { return (*ExtendChain)(e) }
func (e *boundLink) getBase() Body       { return (*ExtendChain)(e) }

// Transcode implements wire.Value.
func (o *pinnedOpen) Transcode(c *wire.Codec) {
	o.getBase().Transcode(c)
	c.Fixed(o.Pin[:])
	if o.Pin == (protocol.Digest{}) {
		c.Fail("the pin of an open record is zero")
	}
}

// Transcode implements wire.Value. The pin is zero in a proposal.
func (o *ecdsaOpen) Transcode(c *wire.Codec) {
	o.getBase().Transcode(c)
	c.Fixed(o.Pin[:])
	if c.IsDecoding() {
		o.Scheme = protocol.SchemeECDSA
	}
}

// Transcode implements wire.Value.
func (e *chainEnroll) Transcode(c *wire.Codec) {
	e.getBase().Transcode(c)
	e.RecoveryKey.Transcode(c)
	if len(e.RecoveryKey) == 0 {
		c.Fail("the recovery key of an enrollment is empty")
	}
}

// Transcode implements wire.Value.
func (r *openedRequest) Transcode(c *wire.Codec) {
	r.getBase().Transcode(c)
	transcodeRequired(c, &r.Opening)
}

// Transcode implements wire.Value. The opening is absent in a proposal.
func (r *approvedRequest) Transcode(c *wire.Codec) {
	r.getBase().Transcode(c)
	wire.Optional(c, &r.Opening)
	wire.Pointee(c, &r.Approvals)
}

// Transcode implements wire.Value.
func (r *epochRequest) Transcode(c *wire.Codec) {
	(*approvedRequest)(r).Transcode(c)
	if wire.Uint(c, &r.Approvals.PolicyEpoch); r.Approvals.PolicyEpoch == 0 {
		c.Fail("the policy epoch of the approvals is 0")
	}
}

// Transcode implements wire.Value.
func (r *approvedClosing) Transcode(c *wire.Codec) {
	r.getBase().Transcode(c)
	transcodeRequired(c, &r.Approval)
}

// Transcode implements wire.Value.
func (r *approvedRedraw) Transcode(c *wire.Codec) {
	r.getBase().Transcode(c)
	transcodeRequired(c, &r.Approval)
}

// Transcode implements wire.Value.
func (b *limitedBackup) Transcode(c *wire.Codec) {
	b.getBase().Transcode(c)
	transcodeRequired(c, &b.Counted)
}

// Transcode implements wire.Value.
func (e *returnedLink) Transcode(c *wire.Codec) {
	e.getBase().Transcode(c)
	if c.IsDecoding() {
		e.IsReturned = true
	}
}

// Transcode implements wire.Value.
func (e *boundLink) Transcode(c *wire.Codec) {
	e.getBase().Transcode(c)
	transcodeRequired(c, &e.Binding)
}

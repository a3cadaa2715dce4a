package client

import (
	"context"
	"errors"
	"testing"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// replacedKeyService fails like the handshake with a replica whose key has been replaced.
type replacedKeyService struct{ serviceClient }

func (replacedKeyService) SubmitAdminAction(
	context.Context, *keyforgev1.SubmitAdminActionRequest,
) (*keyforgev1.SubmitAdminActionResponse, error) {
	return nil, connect.NewError(connect.CodeUnavailable, errors.Join(apilink.ErrWrongServer, apilink.ErrReplacedKey))
}

func TestAuthorityChangeIsUndecidedIfReplicasHaveReplacedKeys(t *testing.T) {
	c := newForgeryFixture(t).client
	for _, link := range c.replicas.links {
		link.Service, link.hedgedService = replacedKeyService{}, replacedKeyService{}
	}
	change := &record.SignedAction{Action: record.NewChangeAuthority(c.authority.GetAuthority())}
	_, err := c.SubmitAdminAction(t.Context(), wire.Encode(&record.Record{Body: change}))
	if !errors.Is(err, ErrUnavailable) || !errors.Is(err, apilink.ErrReplacedKey) {
		t.Errorf("the error is %v, expected ErrUnavailable and ErrReplacedKey", err)
	}
}

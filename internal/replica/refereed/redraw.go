package refereed

import (
	"context"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (b *backend) RedrawKey(ctx context.Context, request *record.RequestRedraw) error {
	return b.waitForCompletion(ctx, func(done func(error)) func() { return b.node.RedrawKey(request, done) })
}

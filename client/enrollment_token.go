package client

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// maxEnrollmentTokenCount bounds the attempts of one enrollment while cancellations or elections void its tokens.
const maxEnrollmentTokenCount = 4

// fetchEnrollmentToken returns the leader's token.
func (c *Client) fetchEnrollmentToken(ctx context.Context) (string, error) {
	issued, err := invokeWithRetry(ctx, c.replicas, func(service serviceClient) (*SpendingKeyStatus, error) {
		return service.GetSpendingKey(ctx, &keyforgev1.GetSpendingKeyRequest{OnlyEnrollmentToken: true})
	})
	return issued.GetEnrollmentToken(), err
}

// sendEnrollment sends request with the leader's token, so that a later cancellation voids any copy in transit.
func (c *Client) sendEnrollment(ctx context.Context, request *keyforgev1.EnrollSpendingKeyRequest) (submitErr error) {
	for range maxEnrollmentTokenCount {
		token, err := c.fetchEnrollmentToken(ctx)
		if err != nil {
			return err
		}
		if submitErr != nil && token == request.GetEnrollmentToken() {
			break
		}
		attempt := proto.CloneOf(request)
		attempt.EnrollmentToken, request = token, attempt
		_, submitErr = invokeWithRetry(ctx, c.replicas,
			func(service serviceClient) (*keyforgev1.EnrollSpendingKeyResponse, error) {
				return service.EnrollSpendingKey(ctx, attempt)
			})
		if !errors.Is(submitErr, ErrConflict) {
			break
		}
	}
	return submitErr
}

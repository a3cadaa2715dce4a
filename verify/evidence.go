package verify

import (
	"fmt"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Conviction says who provably did what.
type Conviction struct {
	Operator string `json:"operator"`
	// SigningKey and SessionID are hexadecimal.
	SigningKey string `json:"signing_key"`
	Offense    string `json:"offense"`
	SessionID  string `json:"session_id"`
	// Explanation describes the offense. An evidence file names only the culprit, so other members appear by index.
	Explanation string `json:"explanation"`
}

func newConviction(
	evidence protocol.OffenseProof, verdict protocol.Verdict, operatorName, explanation string,
) Conviction {
	_, sessionID := evidence.GetSession()
	return Conviction{Operator: operatorName, SigningKey: verdict.Culprit.SigningKey.String(),
		Offense:   verdict.Offense.String(),
		SessionID: sessionID.String(), Explanation: explanation}
}

func (c Conviction) String() string {
	return fmt.Sprintf("Operator %s (signing key %s) committed the offense %s in session %s: %s.", c.Operator,
		c.SigningKey, c.Offense, c.SessionID, c.Explanation)
}

// VerifyEvidence checks the output of `keyforge evidence export`. It trusts neither the accuser nor the referee.
func (c *Checker) VerifyEvidence(input io.Reader) (*Conviction, error) {
	file, err := export.ReadEvidence(input)
	if err != nil {
		return nil, err
	}
	evidence, err := file.DecodeEvidence()
	if err != nil {
		return nil, err
	}
	if clusterID, sessionID := evidence.GetSession(); clusterID != c.genesis.ClusterID {
		return nil, fmt.Errorf("the evidence is from cluster %s, the genesis from cluster %s", clusterID,
			c.genesis.ClusterID)
	} else if sessionID != file.SessionID {
		return nil, fmt.Errorf("session_id is %s, the descriptor has %s", file.SessionID, sessionID)
	}
	if c, err = c.followChanges(file.Authority); err != nil {
		return nil, err
	}
	if err := c.authority.VerifyHistorical(func(a *protocol.Authority) error {
		return file.Admission.Verify(a)
	}); err != nil {
		return nil, err
	}
	if file.Operator != file.Admission.Name {
		return nil, fmt.Errorf("operator is %.64q, the admission names %q", file.Operator, file.Admission.Name)
	}
	verdict, err := evidence.Judge()
	switch {
	case err != nil:
		return nil, fmt.Errorf("the evidence convicts nobody: %w", err)
	case verdict.Culprit.SigningKey != file.Admission.SigningKey:
		return nil, fmt.Errorf("the evidence does not convict operator %s but signing key %s: %s", file.Operator,
			verdict.Culprit.SigningKey, verdict.Explanation)
	case verdict.Offense.String() != file.Offense:
		return nil, fmt.Errorf("offense is %.64q, the evidence proves %s", file.Offense, verdict.Offense)
	}
	explanation := query.ExplainVerdict(evidence, verdict, func(key signature.PublicKey) string {
		if key == file.Admission.SigningKey {
			return file.Operator
		}
		return ""
	})
	conviction := newConviction(evidence, verdict, file.Operator, explanation)
	return &conviction, nil
}

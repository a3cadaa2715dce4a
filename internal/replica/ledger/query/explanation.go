package query

import (
	"fmt"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// ExplainVerdict returns the explanation of the verdict on proof, with operator names in place of committee indices.
func (v *View) ExplainVerdict(proof protocol.OffenseProof, verdict protocol.Verdict) string {
	return ExplainVerdict(proof, verdict, func(key signature.PublicKey) string {
		if operator := v.Registry.FindOperatorByKey(key); operator != nil {
			return operator.Name
		}
		return ""
	})
}

// ExplainVerdict is View.ExplainVerdict without a ledger. A member keeps its index if findName returns "".
func ExplainVerdict(
	proof protocol.OffenseProof, verdict protocol.Verdict, findName func(signature.PublicKey) string,
) string {
	var replacements []string
	addName := func(role string, index protocol.Index, key signature.PublicKey) {
		if name := findName(key); name != "" {
			replacements = append(replacements, fmt.Sprintf("%s %d ", role, index), name+" ")
		}
	}
	switch evidence := proof.(type) {
	case *protocol.SigningEvidence:
		addName("signer", evidence.Signer, evidence.SigningKey)
	case *protocol.ECDSAEvidence:
		for offset, key := range evidence.Context.Committee {
			addName("signer", protocol.Index(offset+1), key)
		}
	case *protocol.Evidence:
		if session, err := protocol.NewSession(&evidence.Descriptor); err == nil {
			addName("dealer", evidence.Header.Dealer, session.GetDealer(evidence.Header.Dealer).SigningKey)
		}
		for offset, member := range evidence.Descriptor.Members {
			addName("member", protocol.Index(offset+1), member.SigningKey)
		}
	}
	return strings.TrimSpace(strings.NewReplacer(replacements...).Replace(verdict.Explanation + " "))
}

package console

import (
	"io"
	"net/http"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

type verdict struct {
	*ledger.Verdict
	Culprit *ledger.Operator
}

func newVerdict(view *ledger.View, recorded *ledger.Verdict) verdict {
	return verdict{recorded, view.Registry.Operators[recorded.Operator]}
}

// verdictPage is the data of verdict.html.
type verdictPage struct {
	verdict
	// Finding is the result of judging the stored evidence again.
	Finding string
	// Session is nil while the session is open on another replica.
	Session      *keyforgev1.Session
	NamesByState map[keyforgev1.MemberState][]string
}

func (c *console) renderVerdict(output io.Writer, request *http.Request) error {
	index, err := parseLedgerIndex(request)
	if err != nil {
		return err
	}
	view, _ := c.source.ReadView(request.Context())
	evidence, err := view.GetEvidence(index)
	if err != nil {
		return err
	}
	judged, err := evidence.Judge()
	if err != nil {
		return err
	}
	page := verdictPage{verdict: newVerdict(view, view.Registry.ListVerdicts(index-1, 1)[0]), Finding: judged.Explanation,
		NamesByState: make(map[keyforgev1.MemberState][]string)}
	page.Session = c.source.FindSession(request.Context(), page.SessionID.String())
	for _, member := range page.Session.GetMembers() {
		page.NamesByState[member.GetState()] = append(page.NamesByState[member.GetState()], member.GetOperator())
	}
	return c.templates.ExecuteTemplate(output, "verdict.html", page)
}

func explainOffense(offense protocol.Offense) string {
	return map[protocol.Offense]string{
		protocol.OffenseEquivocation:         "It signed two different dealings for one session.",
		protocol.OffenseMalformedDealing:     "It signed a dealing that is malformed or has an invalid proof.",
		protocol.OffenseInvalidShare:         "It signed a share that does not match its own commitments.",
		protocol.OffenseFalseComplaint:       "It signed a complaint whose proof does not show an invalid share.",
		protocol.OffenseInvalidJustification: "It signed a justification that fails public verification.",
	}[offense]
}

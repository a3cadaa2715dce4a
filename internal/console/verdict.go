package console

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	g "maragu.dev/gomponents"
	h "maragu.dev/gomponents/html"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/statustext"
)

type verdict struct {
	*ledger.Verdict
	Culprit *ledger.Operator
}

func newVerdict(view *ledger.View, recorded *ledger.Verdict) verdict {
	return verdict{recorded, view.Registry.Operators[recorded.Operator]}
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
	v := newVerdict(view, view.Registry.ListVerdicts(index-1, 1)[0])
	return v.buildPage(judged.Explanation, c.source.FindSession(request.Context(), v.SessionID.String())).Render(output)
}

// buildPage shows finding, the result of judging the stored evidence again. session may be nil.
func (v verdict) buildPage(finding string, session *keyforgev1.Session) g.Node {
	return buildDocument(fmt.Sprintf("Verdict %d: Keyforge console", v.LedgerIndex), nil,
		h.Header(h.H1(g.Textf("%s was ejected for %s", v.Culprit.Name, v.Offense)), h.A(h.Href("./"), g.Text("Overview"))),
		h.Main(
			buildSection("Verdict", buildHeading("What the evidence proves", nil),
				h.P(g.Text(explainOffense(v.Offense)+" An honest operator never signs that, however slow or disconnected it is.")),
				h.Dl(h.Class("fields"),
					buildField("Finding", g.Text(finding)),
					buildField("Operator", g.Textf("%s, of failure domain %s", v.Culprit.Name, v.Culprit.FailureDomain)),
					buildField("Signing key", h.Code(g.Text(v.Culprit.SigningKey.String()))),
					buildField("Recorded", g.Textf("%s, at ledger index %d", formatTime(v.Time.ToTime()), v.LedgerIndex)))),
			buildSection("Session", buildHeading("Session", nil),
				h.Dl(h.Class("fields"), buildField("ID", h.Code(g.Text(v.SessionID.String()))), buildSessionFields(session))),
			buildSection("Evidence", buildHeading("Verify it yourself", nil),
				h.P(buildEvidenceLink(v.LedgerIndex, "Download the evidence"),
					g.Text(". It holds no vault ID, and checking it needs only the genesis file:")),
				h.Pre(g.Textf("keyforge-verify evidence %s --genesis genesis.json", formatEvidenceFileName(v.LedgerIndex))))))
}

func buildSessionFields(session *keyforgev1.Session) g.Group {
	if session == nil {
		return nil
	}
	fields := g.Group{buildField("State", g.Textf("%s; %s, generation %d", statustext.FormatEnum(session.GetState()),
		session.GetCurve(), session.GetGeneration()))}
	namesByState := make(map[keyforgev1.MemberState][]string)
	for _, member := range session.GetMembers() {
		namesByState[member.GetState()] = append(namesByState[member.GetState()], member.GetOperator())
	}
	for _, state := range slices.Sorted(maps.Keys(namesByState)) {
		names, explanation := namesByState[state], statustext.ExplainMemberState(state)
		fields = append(fields, buildField(fmt.Sprint(len(names), " ", statustext.FormatEnum(state)),
			g.Text(strings.Join(names, ", ")), g.If(explanation != "", h.Small(g.Textf(" (%s)", explanation)))))
	}
	return fields
}

func explainOffense(offense protocol.Offense) string {
	return map[protocol.Offense]string{
		protocol.OffenseEquivocation:            "It signed two different dealings for one session.",
		protocol.OffenseMalformedDealing:        "It signed a dealing that is malformed or has an invalid proof.",
		protocol.OffenseInvalidShare:            "It signed a share that does not match its own commitments.",
		protocol.OffenseFalseComplaint:          "It signed a complaint whose proof does not show an invalid share.",
		protocol.OffenseInvalidJustification:    "It signed a justification that fails public verification.",
		protocol.OffenseInvalidPartialSignature: "It signed a partial signature that does not match its share.",
	}[offense]
}

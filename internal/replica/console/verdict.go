package console

import (
	"fmt"
	"net/url"
	"slices"

	g "maragu.dev/gomponents"
	h "maragu.dev/gomponents/html"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func formatVerdictURL(ledgerIndex uint64) string { return fmt.Sprint("verdict?index=", ledgerIndex) }

func (s *snapshot) buildVerdicts() g.Node {
	t := newTable(5, "Ejected operator", "Time", "Offense", "Meaning", "Evidence")
	for _, v := range slices.Backward(s.Registry.Verdicts) {
		download := g.Group{buildEvidenceLink(v.LedgerIndex, "Download")}
		if v.Offense.IsInSignature() {
			download = append(download, buildEmphasis("caution", " (holds the message)"))
		}
		t.addRow(v.LedgerIndex, buildName(buildLink(formatVerdictURL(v.LedgerIndex), s.Registry.Operators[v.Operator].Name)),
			g.Text(formatTime(v.Time.ToTime())), g.Text(v.Offense.String()),
			h.Div(h.Class("wide"), g.Text(explainOffense(v.Offense))), download)
	}
	return buildSection("Verdicts", buildHeading("Verdicts", nil), t.buildNode(),
		g.If(len(t.rows) == 0, h.P(g.Text("No operator has been ejected."))))
}

// buildVerdictPage judges the stored evidence again, and shows the result.
func buildVerdictPage(s *snapshot, query url.Values) (page, error) {
	index, err := parseLedgerIndex(query.Get("index"))
	if err != nil {
		return page{}, err
	}
	evidence, err := s.GetEvidence(index)
	if err != nil {
		return page{}, err
	}
	judged, err := evidence.Judge()
	if err != nil {
		return page{}, err
	}
	v := s.Registry.ListVerdicts(index-1, 1)[0]
	culprit := s.Registry.Operators[v.Operator]
	var subject g.Node
	switch evidence := evidence.(type) {
	case *protocol.SigningEvidence:
		subject = s.buildSignatureRequest(v.SessionID, len(evidence.Context.Message))
	case *protocol.ECDSAEvidence:
		subject = s.buildSignatureRequest(v.SessionID, protocol.ECDSADigestSize)
	default:
		subject = s.buildSession(v.SessionID)
	}
	return newPage(fmt.Sprintf("%s was ejected for %s", culprit.Name, v.Offense),
		buildSection("Verdict", buildHeading("What the evidence proves", nil),
			h.P(g.Text(explainOffense(v.Offense)+" An honest operator never signs that, however slow or disconnected it is.")),
			h.Dl(h.Class("fields"),
				buildField("Finding", g.Text(s.ExplainVerdict(evidence, judged))),
				buildField("Operator", buildOperatorLink(culprit.Name), g.Text(", of failure domain "+culprit.FailureDomain)),
				buildField("Signing key", h.Code(g.Text(culprit.SigningKey.String()))),
				buildField("Recorded", g.Textf("%s, at ledger index %d", formatTime(v.Time.ToTime()), index)),
				buildField("Effect", g.Text("It is never drawn again, and its shares no longer count. It is still a member of "),
					buildLink("keys?operator="+url.QueryEscape(culprit.Name), formatCount(culprit.CountKeys(), "key"))))),
		subject,
		buildSection("Evidence", buildHeading("Verify it yourself", nil),
			g.If(v.Offense.IsInSignature(), h.P(buildEmphasis("caution",
				"This evidence holds the tenant's message in plain text. Ask the tenant before you pass it on."))),
			h.P(buildEvidenceLink(index, "Download the evidence"),
				g.Text(". It holds no vault ID, and checking it needs only the genesis file:")),
			h.Pre(g.Textf("keyforge-verify evidence %s --genesis genesis.json", formatEvidenceFileName(index))))), nil
}

// buildSignatureRequest omits a key that the ledger lacks. The evidence names it by the session that generated it.
func (s *snapshot) buildSignatureRequest(sessionID protocol.SessionID, messageSize int) g.Node {
	fields := g.Group{buildField("Message", g.Text(formatCount(messageSize, "byte")+", in the evidence"))}
	if generation, err := s.FindSession(sessionID); err == nil && generation.State.IsIssued() {
		fields = append(fields, buildField("Key", buildLink(formatKeyURL(generation.CloseIndex),
			fmt.Sprintf("Generation %d, issued at ledger index %d", generation.Generation, generation.CloseIndex))))
	}
	return buildSection("Signature", buildHeading("Signature", nil), h.Dl(h.Class("fields"), fields))
}

func explainOffense(offense protocol.Offense) string {
	return map[protocol.Offense]string{
		protocol.OffenseEquivocation:            "It signed two different dealings for one session.",
		protocol.OffenseMalformedDealing:        "It signed a dealing that is malformed or has an invalid proof.",
		protocol.OffenseInvalidShare:            "It signed a share that does not match its own commitments.",
		protocol.OffenseFalseComplaint:          "It signed a complaint whose proof does not show an invalid share.",
		protocol.OffenseInvalidJustification:    "It signed a justification that fails public verification.",
		protocol.OffenseInvalidPad:              "It signed a wrong commitment to a pad that it shares with a dealer.",
		protocol.OffenseInvalidPartialSignature: "It signed a partial signature that does not match its share.",

		protocol.OffenseInvalidExtension:             "It signed an ECDSA OT extension that fails its consistency check.",
		protocol.OffenseInvalidProduct:               "It signed an ECDSA product that does not match its nonce and share.",
		protocol.OffenseInvalidECDSAPartialSignature: "It signed an ECDSA partial signature whose proof is invalid.",
	}[offense]
}

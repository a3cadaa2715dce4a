package console

import (
	"fmt"
	"maps"
	"net/url"
	"slices"

	g "maragu.dev/gomponents"
	h "maragu.dev/gomponents/html"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/statustext"
)

func formatSessionURL(id protocol.SessionID) string { return "session?id=" + id.String() }

func buildSessionLink(id protocol.SessionID) g.Node {
	return h.A(h.Href(formatSessionURL(id)), h.Code(g.Textf("%.16s", id)))
}

func describeOutcome(session *state.Session) string {
	if session.State.IsIssued() {
		return fmt.Sprintf("issued (%s)", session.State)
	}
	return session.State.String()
}

func buildSessionPage(s *snapshot, query url.Values) (page, error) {
	var id protocol.SessionID
	if id.UnmarshalText([]byte(query.Get("id"))) != nil {
		return page{}, fmt.Errorf("session %q: %w", query.Get("id"), ledger.ErrNotFound)
	}
	_, err := s.FindSession(id)
	return newPage(fmt.Sprintf("Session %.16s", id), s.buildSession(id)), err
}

// buildSession omits what the replica cannot describe: evidence may name a session that the ledger lacks.
func (s *snapshot) buildSession(id protocol.SessionID) g.Node {
	fields := g.Group{buildField("ID", h.Code(g.Text(id.String())))}
	if stored, err := s.FindSession(id); err == nil {
		fields = append(fields, buildField("Opened", g.Text(formatTime(stored.OpenTime.ToTime()))),
			buildField("State", g.Textf("%s; %s, generation %d", describeOutcome(stored), stored.Curve, stored.Generation)),
			g.If(stored.State.IsIssued(), buildField("Key",
				buildLink(formatKeyURL(stored.CloseIndex), fmt.Sprint("Issued at ledger index ", stored.CloseIndex)))))
	}
	namesByState := make(map[keyforgev1.MemberState][]string)
	for _, member := range s.describeSession(id).GetMembers() {
		namesByState[member.GetState()] = append(namesByState[member.GetState()], member.GetOperator())
	}
	for _, state := range slices.Sorted(maps.Keys(namesByState)) {
		names, explanation := namesByState[state], statustext.ExplainMemberState(state)
		fields = append(fields, buildField(fmt.Sprint(len(names), " ", statustext.FormatEnum(state)),
			buildOperatorLinks(names), g.If(explanation != "", h.Small(g.Textf(" (%s)", explanation)))))
	}
	return buildSection("Session", buildHeading("Session", nil), h.Dl(h.Class("fields"), fields))
}

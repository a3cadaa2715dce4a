package console

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"

	g "maragu.dev/gomponents"
	h "maragu.dev/gomponents/html"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	keyPageSize = 100
	// minNormalMargin is the least margin that is not emphasized.
	minNormalMargin = 3
)

func formatKeyURL(issueIndex uint64) string { return fmt.Sprint("key?index=", issueIndex) }

func buildMargin(margin int) g.Node {
	switch {
	case margin < 0:
		return buildEmphasis("critical", fmt.Sprint(margin, ", cannot sign"))
	case margin < minNormalMargin:
		return buildEmphasis("caution", fmt.Sprint(margin))
	}
	return g.Textf("%d", margin)
}

func (s *snapshot) buildKeyTable(keys []keyMargin) (g.Node, error) {
	t := newTable(2, "Public key", "Ledger index", "Live holders", "Usable holders", "Margin")
	for _, key := range keys {
		keyRecord, err := s.GetKeyRecord(key.LedgerIndex)
		if err != nil {
			return nil, err
		}
		t.addRow(key.LedgerIndex, h.A(h.Href(formatKeyURL(key.LedgerIndex)), h.Code(g.Textf("%x", keyRecord.PublicKey))),
			g.Textf("%d", key.LedgerIndex), s.showIfCurrent(buildNumber(key.LiveCount)),
			s.showIfCurrent(buildNumber(key.UsableCount)), s.showIfCurrent(buildMargin(key.Margin)))
	}
	return g.Group{t.buildNode(), g.If(len(keys) > 0, s.buildHolderTerms())}, nil
}

func (s *snapshot) buildHolderTerms() g.Node {
	return h.P(h.Small(h.Dfn(g.Text("Usable")), g.Text(" holders can sign now: they are online and have not failed the "+
		"key's latest possession check. "), h.Dfn(g.Text("Live")), g.Text(" holders are expected to keep their shares, "+
		"even if they are offline: they are not lost, retiring or removed. The "), h.Dfn(g.Text("margin")),
		g.Textf(" is the usable holders minus the threshold of %d.", s.Genesis.Threshold)))
}

// buildKeyListPage lists current generations in ledger order. Its parameters are operator, max_margin and start.
func buildKeyListPage(s *snapshot, query url.Values) (page, error) {
	title, maxMargin := "Keys", math.MaxInt
	startIndex, err := parseLedgerIndex(cmp.Or(query.Get("start"), "0"))
	if err != nil {
		return page{}, err
	}
	var holder *state.Operator
	if query.Has("operator") {
		if holder, err = s.findOperator(query.Get("operator")); err != nil {
			return page{}, err
		}
		title += " of " + holder.Name
	}
	if query.Has("max_margin") {
		if maxMargin, err = strconv.Atoi(query.Get("max_margin")); err != nil {
			return page{}, fmt.Errorf("margin %q: %w", query.Get("max_margin"), ledger.ErrNotFound)
		}
		title += fmt.Sprintf(" with a margin of at most %d", maxMargin)
		if !s.IsCurrent {
			return newPage(title), nil
		}
	}
	var keys []keyMargin
	nextIndex, err := s.ScanCurrentKeys(startIndex, s.Size, maxMarginRowCount, func(current *state.CurrentKey) bool {
		if holder == nil || state.FindMember(current.Members, holder.ID) != 0 {
			if key := s.computeMargin(current.IssueIndex, current.Members); key.Margin <= maxMargin {
				keys = append(keys, key)
			}
		}
		return len(keys) <= keyPageSize
	})
	if err != nil {
		return page{}, err
	}
	if len(keys) > keyPageSize {
		keys, nextIndex = keys[:keyPageSize], keys[keyPageSize].LedgerIndex
	}
	table, err := s.buildKeyTable(keys)
	footer := g.Textf("End of the list, with %s on this page.", formatCount(len(keys), "key"))
	query.Set("start", fmt.Sprint(nextIndex))
	if nextIndex < s.Size {
		footer = buildLink("keys?"+query.Encode(), "Next page")
	}
	return newPage(title, buildSection("Keys", buildKeyListTabs(currentTab), table, h.P(footer))), err
}

// findVault returns the vault of the generation at issueIndex.
func (s *snapshot) findVault(issueIndex uint64) (vault *state.Vault, publicKey []byte, err error) {
	entry, err := s.GetRecord(issueIndex)
	if err != nil {
		return nil, nil, err
	}
	id, isIssue := record.GetIssuedSessionID(entry.Body)
	if !isIssue {
		return nil, nil, fmt.Errorf("key at ledger index %d: %w", issueIndex, ledger.ErrNotFound)
	}
	if _, vault, err = s.FindIssuedVault(id); err != nil {
		return nil, nil, err
	}
	keyRecord, err := s.GetKeyRecord(vault.Generations[0].IssueIndex)
	if err != nil {
		return nil, nil, err
	}
	return vault, keyRecord.PublicKey, nil
}

// buildKeyPage shows the current state of the key that has any generation at the parameter index.
func buildKeyPage(s *snapshot, query url.Values) (page, error) {
	issueIndex, err := parseLedgerIndex(query.Get("index"))
	if err != nil {
		return page{}, err
	}
	vault, publicKey, err := s.findVault(issueIndex)
	if err != nil {
		return page{}, err
	}
	var current *state.Session
	generations := newTable(4, "Generation", "Opened", "Session", "Outcome", "Ledger index")
	for number, generation := range slices.Backward(vault.Generations) {
		session, err := s.GetSession(generation.OpenIndex)
		if errors.Is(err, ledger.ErrPruned) && current != nil {
			generations.addRow(number, g.Textf("Generation %d", number), nil, nil, g.Text("pruned; the archive has it"),
				g.Textf("%d", generation.IssueIndex))
			continue
		} else if err != nil {
			return page{}, err
		}
		current = cmp.Or(current, session)
		generations.addRow(session.Generation, g.Textf("Generation %d", session.Generation),
			g.Text(formatTime(session.OpenTime.ToTime())), buildSessionLink(session.ID), g.Text(describeOutcome(session)),
			g.Textf("%d", session.CloseIndex))
	}
	title := fmt.Sprintf("Key %.6x", publicKey)
	history := buildSection("Generations", buildHeading("Generations", nil), generations.buildNode())
	fields := g.Group{h.Class("fields"), buildField("Public key", h.Code(g.Text(hex.EncodeToString(publicKey)))),
		buildField("Curve", g.Text(vault.Curve.String())), buildField("Scheme", g.Text(vault.Scheme.String())),
		buildField("Vault", g.Text(s.describeClosing(&vault.Closing))),
		buildField("Audit", buildLink(fmt.Sprint("audit?key=", issueIndex), "Signing and export authorizations"))}
	if vault.Closing.State == state.VaultClosed {
		return newPage(title, buildSection("Key", h.Dl(fields), h.P(g.Textf(
			"Since %s the key neither signs nor is repaired.", formatTime(vault.Closing.ChangeTime.ToTime())))), history), nil
	}
	key := s.computeMargin(current.CloseIndex, current.Members)
	return newPage(title,
		buildSection("Key", h.Dl(fields,
			buildField("Holders", s.showIfCurrent(
				g.Textf("%d usable and %d live, of %d", key.UsableCount, key.LiveCount, len(current.Members)))),
			buildField("Margin", s.showIfCurrent(buildMargin(key.Margin))),
			g.If(vault.HasOpenSession, buildField("Reshare", g.Textf("Attempt %d is open", vault.AbortCount+1)))),
			s.buildHolderTerms()),
		buildSection("Holders", buildHeading("Holders", nil), s.buildHolderTable(current)), history), nil
}

func (s *snapshot) buildHolderTable(session *state.Session) g.Node {
	t := newTable(4, "Operator", "Domain", "State", "Since", "Share index")
	for offset, member := range session.Members {
		operator := s.describeOperator(s.Registry.Operators[member.Operator])
		state := operator.buildState()
		if s.getFailedHolders(session.CloseIndex).Contains(protocol.Index(offset + 1)) {
			state = g.Group{buildMarker(unprovenState), buildEmphasis("critical", "cannot prove its share")}
		}
		t.addRow(operator.ID, buildOperatorLink(operator.Name), buildName(g.Text(operator.FailureDomain)), state,
			g.Text(operator.formatStateTime()), buildNumber(offset+1))
	}
	return t.buildNode()
}

package modcli

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/safetext"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

const (
	caseStatePrefix  = "CASE_STATE_"
	textIndent       = "    "
	maxExcerptLength = 60
)

type messageView struct {
	Sender string `json:"sender"`
	Kind   string `json:"kind,omitempty"`
	Name   string `json:"name,omitempty"`
	Text   string `json:"text"`
	// TextBase64 is set if Text is invalid UTF-8, which a JSON string cannot hold.
	TextBase64 []byte    `json:"text_base64,omitempty"`
	SentAt     time.Time `json:"sent_at,omitzero"`
}

func presentMessage(message *hushpb.ReportedMessage) (view messageView) {
	if message == nil {
		return view
	}
	view = messageView{
		Sender: message.Sender, Kind: franking.ContentKind(message.Kind).String(),
		Name: string(message.Name), Text: string(message.Text), SentAt: convertTime(message.SentUnixMs),
	}
	if !utf8.Valid(message.Text) {
		view.TextBase64 = message.Text
	}
	return view
}

func (m messageView) formatSender() string { return cmp.Or(m.Sender, "(entry fault)") }

func (m messageView) formatExcerpt() string {
	text := strings.TrimSpace(m.Name + " " + m.Text)
	if utf8.RuneCountInString(text) > maxExcerptLength {
		text = fmt.Sprintf("%.*s…", maxExcerptLength, text)
	}
	return markInvisible(safetext.Escape(text))
}

func (m messageView) writeEvidence(output io.Writer, commitments []commitmentView) {
	fmt.Fprintf(output, "Sender\t%s\nSent\t%s\nKind\t%s\n", m.formatSender(), cli.FormatTime(m.SentAt), m.Kind)
	for index, commitment := range commitments {
		fmt.Fprintf(output, "Hop %d\tverified, root %s\n", index+1, commitment.Root)
	}
	writeContent(output, m.Name, m.Text)
}

func writeContent(output io.Writer, name, text string) {
	if name != "" {
		fmt.Fprintf(output, "Name\t%s\n", markInvisible(safetext.Escape(name)))
	}
	fmt.Fprintf(output, "Text\n%s%s\n", textIndent, markInvisible(safetext.EscapeLines(text, textIndent)))
}

// markInvisible marks the characters that are harmless to a terminal, but would hide part of the evidence.
func markInvisible(escaped string) string {
	var marked strings.Builder
	for _, character := range escaped {
		if character != ' ' && unicode.In(character, unicode.Cf, unicode.Zs, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) {
			fmt.Fprintf(&marked, "<%U>", character)
		} else {
			marked.WriteRune(character)
		}
	}
	return marked.String()
}

type commitmentView struct {
	Key       string `json:"key"`
	Root      string `json:"root"`
	Signature string `json:"signature"`
}

func presentCommitments(commitments []*hushpb.HopCommitment) (views []commitmentView) {
	for _, commitment := range commitments {
		views = append(views, commitmentView{hex.EncodeToString(commitment.FrankingKey), hex.EncodeToString(commitment.Root), hex.EncodeToString(commitment.Signature)})
	}
	return views
}

type caseView struct {
	ID string `json:"id"`
	messageView
	State       string    `json:"state"`
	Category    string    `json:"category"`
	Resolution  string    `json:"resolution,omitempty"`
	ReportCount uint64    `json:"report_count"`
	ReportedAt  time.Time `json:"reported_at"`
	DueAt       time.Time `json:"due_at"`
}

func presentCase(listed *hushpb.Case) caseView {
	view := caseView{
		ID: listed.Id, messageView: presentMessage(listed.Message), State: strings.ToLower(strings.TrimPrefix(listed.State.String(), caseStatePrefix)),
		Category: reportwire.Category(listed.Category).String(), ReportCount: listed.ReportCount,
		ReportedAt: convertTime(listed.ReportedUnixMs), DueAt: convertTime(listed.DueUnixMs),
	}
	if listed.Resolution != 0 {
		view.Resolution = reportwire.Resolution(listed.Resolution).String()
	}
	return view
}

func formatStanding(standing *hushpb.MemberStanding) string {
	switch {
	case standing.GetSuspended():
		return "suspended"
	case standing.GetWarnedUnixMs() != 0:
		return "warned"
	}
	return "active"
}

type auditView struct {
	Sequence  uint64    `json:"sequence"`
	Time      time.Time `json:"time"`
	Moderator string    `json:"moderator"`
	Action    string    `json:"action"`
	Target    string    `json:"target"`
	Member    string    `json:"member"`
	Note      string    `json:"note"`
}

func presentAuditEntry(entry *hushpb.AuditEntry) auditView {
	return auditView{entry.Sequence, convertTime(entry.UnixMs), entry.Moderator, entry.Action, entry.Target, entry.Member, entry.Note}
}

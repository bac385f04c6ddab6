package modcli

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/client"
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
	TextBase64 []byte          `json:"text_base64,omitempty"`
	SentAt     time.Time       `json:"sent_at,omitzero"`
	Attachment *attachmentView `json:"attachment,omitempty"`
}

func presentMessage(message *hushpb.ReportedMessage) (view messageView) {
	if message == nil {
		return view
	}
	view = messageView{
		Sender: message.Sender, Kind: franking.ContentKind(message.Kind).String(),
		Name: string(message.Name), Text: string(message.Text), SentAt: convertTime(message.SentUnixMs),
		Attachment: presentAttachment(message.Attachment),
	}
	view.TextBase64 = getInvalidText(message.Text)
	return view
}

// getInvalidText returns text if it is invalid UTF-8, and otherwise nil.
func getInvalidText(text []byte) []byte {
	if utf8.Valid(text) {
		return nil
	}
	return text
}

type proofView struct {
	client.ProofSummary
	// TextBase64 is as in messageView.
	TextBase64 []byte `json:"text_base64,omitempty"`
}

func (m messageView) formatSender() string { return cmp.Or(m.Sender, "(entry fault)") }

func (m messageView) formatExcerpt() string {
	text := strings.Join(strings.Fields(safetext.RenderLines(m.Name, "")+" "+safetext.RenderLines(safetext.Compact(m.Text), "")), " ")
	if m.Attachment != nil {
		text = "[" + m.Attachment.Type + "] " + text
	} else if m.Kind != franking.KindText.String() {
		text = "[" + m.Kind + "] " + text
	}
	if utf8.RuneCountInString(text) > maxExcerptLength {
		text = fmt.Sprintf("%.*s…", maxExcerptLength, text)
	}
	return text
}

func (m messageView) writeEvidence(command *cobra.Command, output io.Writer, commitments []commitmentView) {
	fmt.Fprintf(output, "Sender\t%s\nSent\t%s\nKind\t%s\n", m.formatSender(), cli.FormatTime(m.SentAt), m.Kind)
	for index, commitment := range commitments {
		fmt.Fprintf(output, "Hop %d\tverified, root %s\n", index+1, commitment.Root)
	}
	m.Attachment.writeRenditions(output)
	writeContent(command, output, m.Kind, m.Name, m.Text)
}

// addExactFlag adds the flag that writeContent reads.
func addExactFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool("exact", false, "print the characters in their stored order, and mark every invisible one")
	return command
}

func writeContent(command *cobra.Command, output io.Writer, kind, name, text string) {
	render := func(text, indent string) string { return safetext.RenderLines(safetext.Compact(text), indent) }
	if isExact, _ := command.Flags().GetBool("exact"); isExact {
		render = safetext.EscapeExactly
	}
	if name != "" {
		fmt.Fprintf(output, "Name\t%s\n", render(name, textIndent))
	}
	if poll, err := franking.ParsePoll(text); kind == franking.KindPoll.String() && err == nil {
		fmt.Fprintf(output, "Question\n%s%s\n", textIndent, render(poll.Question, textIndent))
		for index, option := range poll.Options {
			fmt.Fprintf(output, "Option %d\n%s%s\n", index+1, textIndent, render(option, textIndent))
		}
		return
	}
	fmt.Fprintf(output, "Text\n%s%s\n", textIndent, render(text, textIndent))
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
	HasPriority bool      `json:"has_priority"`
	ReopenCount uint32    `json:"reopen_count"`
	ReportedAt  time.Time `json:"reported_at"`
	DueAt       time.Time `json:"due_at"`
}

func presentCase(listed *hushpb.Case) caseView {
	view := caseView{
		ID: listed.Id, messageView: presentMessage(listed.Message), State: strings.ToLower(strings.TrimPrefix(listed.State.String(), caseStatePrefix)),
		Category: reportwire.Category(listed.Category).String(), ReportCount: listed.ReportCount,
		HasPriority: listed.Priority > 0, ReopenCount: listed.ReopenCount,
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
	Sequence        uint64    `json:"sequence"`
	Time            time.Time `json:"time"`
	Moderator       string    `json:"moderator"`
	Action          string    `json:"action"`
	Target          string    `json:"target"`
	Member          string    `json:"member"`
	Note            string    `json:"note"`
	Reason          string    `json:"reason,omitempty"`
	DurationSeconds uint32    `json:"duration_seconds,omitempty"`
	AppealAnswer    string    `json:"appeal_answer,omitempty"`
}

func presentAuditEntry(entry *hushpb.AuditEntry) auditView {
	var reason string
	if entry.Reason != 0 {
		reason = reportwire.Category(entry.Reason).String()
	}
	return auditView{
		entry.Sequence, convertTime(entry.UnixMs), entry.Moderator, entry.Action, entry.Target, entry.Member, entry.Note, reason,
		entry.DurationSeconds, entry.AppealAnswer,
	}
}

// formatDetails returns the terms of a sanction, the answer to an appeal, and the note.
func (v auditView) formatDetails() string {
	var details []string
	if v.DurationSeconds != 0 {
		details = append(details, fmt.Sprint("for ", time.Duration(v.DurationSeconds)*time.Second))
	}
	if v.Reason != "" {
		details = append(details, "reason: "+v.Reason)
	}
	if v.AppealAnswer != "" {
		details = append(details, "answer: "+v.AppealAnswer)
	}
	if v.Note != "" {
		details = append(details, v.Note)
	}
	return strings.Join(details, "; ")
}

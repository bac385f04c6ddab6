package client

import (
	"cmp"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/files"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/transfers"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/history"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// presenter converts records to the types of the API. No component below it knows those.
type presenter struct {
	*environment.Environment
	conversations *conversations.Table
	authors       *conversations.Authors
	messages      *messages.Table
	links         *links.Table
	readers       *readers.Table
	files         *files.Table
	copies        *transfers.Copies
	uploads       *transfers.Uploads
	downloads     *transfers.Downloads
}

func (p *presenter) presentMessage(stored *schema.Message) Message {
	return p.presentListedMessage(stored, nil)
}

// presentListedMessage takes the cache of a listing, or nil.
func (p *presenter) presentListedMessage(stored *schema.Message, cache history.Cache) Message {
	message := p.presentVersion(stored, cache)
	p.applyActions(&message, stored)
	return message
}

// presentVersion is presentListedMessage without the effect of any action.
func (p *presenter) presentVersion(stored *schema.Message, cache history.Cache) Message {
	message := Message{
		ID: stored.ID.String(), ConversationID: stored.ConversationID.String(), Kind: stored.Content.Kind.String(),
		Direction: Outgoing, State: stored.State, Sender: franking.FormatFingerprint(stored.Author), SenderName: p.Profile.Name,
		Text: stored.Content.Text, ReplyTo: stored.ReplyTo.String(), Time: time.UnixMilli(stored.TimeMs),
		IsUnread: stored.IsUnread, Round: stored.Round, Tag: stored.Tag, TimerSeconds: stored.TimerSeconds, IsCancelling: stored.IsCancelling,
		Attachment: p.presentAttachment(stored),
	}
	if stored.Author != p.Profile.MemberKey {
		log := p.OpenLog(stored.ConversationID)
		log.Cache = cache
		message.Direction, message.SenderName = Incoming, p.findSenderName(stored, log)
		message.ReportableUntil, message.IsLate = p.messages.FindReportDeadline(stored), stored.IsLate
		message.IsAfterRemoval = stored.IsInHistory() && p.conversations.ByID[stored.ConversationID].Group != nil &&
			log.WasRemoved(stored.Author, stored.Round)
	}
	if stored.Content.Kind == franking.KindPoll {
		presentPoll(&message, stored.Annotations)
	}
	if stored.EditedMs != 0 {
		message.EditID, message.EditedAt = message.ID, time.UnixMilli(stored.EditedMs)
	}
	if stored.IsAction() {
		message.TargetID = schema.ID(stored.Target.ID).String()
	}
	message.IsFromOtherCopy = stored.IsRecovered && message.Direction == Outgoing
	if stored.ExpiryMs != 0 {
		message.ExpiresAt = time.UnixMilli(stored.ExpiryMs)
	}
	return message
}

func (p *presenter) findSenderName(message *schema.Message, log history.Log) string {
	if message.Content.Kind == franking.KindContactRequest {
		return message.Content.Name
	}
	if conversation := p.conversations.ByID[message.ConversationID]; conversation.Contact != nil && conversation.Name != "" {
		return conversation.Name
	}
	switch {
	case message.AuthorName != "":
		return message.AuthorName
	case message.Content.Kind.IsMessage():
		return log.FindAuthorName(message.Author, cmp.Or(message.OriginalRound, message.Round), message.Sequence)
	}
	return p.authors.LoadAuthor(message.ConversationID, message.Author).Name
}

func (p *presenter) presentParticipant(conversation *schema.Conversation, stored schema.Participant) Participant {
	if stored.MemberKey == [32]byte{} {
		return Participant{}
	}
	participant := Participant{Member: franking.FormatFingerprint(stored.MemberKey), Name: stored.Name}
	switch author := p.authors.LoadAuthor(conversation.ID, stored.MemberKey); {
	case stored.UnprovenKey != [32]byte{} && !slices.Contains(author.ProvenKeys, stored.UnprovenKey):
		participant.IsUnauthenticated = true
	case stored.MemberKey == p.Profile.MemberKey:
		participant.IsSelf = true
	case stored.Name == "":
		participant.Name = cmp.Or(author.FirstName, p.OpenLog(conversation.ID).FindAuthorName(stored.MemberKey, 0, 0))
	}
	return participant
}

func (p *presenter) presentLink(link *schema.Link) Link {
	presented := Link{
		ID: link.GetPublicID().String(), Code: p.links.FormatCode(link),
		LinkOptions: LinkOptions{GroupID: link.GroupID.String(), Label: link.Label, IsSingleUse: link.IsSingleUse},
		CreatedAt:   time.UnixMilli(link.CreatedMs), RequestCount: link.RequestCount, IsPaused: link.IsPaused,
	}
	if shared := link.Shared; shared != nil {
		presented.IsShared, presented.AdmissionLimit, presented.AdmittedCount = true, int(shared.AdmissionLimit), int(shared.AdmittedCount)
	}
	if link.Offer != nil {
		presented.Member, presented.MemberName = franking.FormatFingerprint(link.Offer.MemberKey), link.Offer.Name
	}
	return presented
}

func (p *presenter) presentReport(stored *schema.Report) Report {
	report := Report{
		ID: stored.ID.String(), MessageID: stored.MessageID.String(), Category: Category(stored.Filing.Category.String()),
		CreatedAt: time.UnixMilli(stored.CreatedMs), Preview: ReportPreview(stored.Preview), CopyState: p.presentCopyState(stored),
	}
	if file := p.copies.FindCopy(stored.MessageID); file != nil && report.CopyState != "" {
		report.IsCopyPreviewOnly = transfers.HasRendition(file) && transfers.LacksFile(file)
		report.CanDownloadCopy = transfers.CanDownload(file) && report.CopyState != CopyDownloading
	}
	answer := stored.Answer
	if stored.HasVerdict() {
		report.Verdict = answer.Verdict.String()
	}
	if answer.DueRound != 0 {
		report.DueAt = p.Network.CloseTime(answer.DueRound)
	}
	switch {
	case answer.Resolution != reportwire.ResolutionNone:
		report.State, report.Resolution = ReportResolved, answer.Resolution.String()
	case answer.Verdict == franking.VerdictRejected:
		report.State = ReportRejected
	case answer.Verdict == franking.VerdictExpired:
		report.State = ReportExpired
	case stored.IsOverdue:
		report.State = ReportOverdue
	case stored.HasVerdict():
		report.State = ReportVerified
	case stored.Submitted != nil:
		report.State = ReportSubmitted
	default:
		report.State = ReportQueued
	}
	return report
}

func presentNotice(stored *conversations.Notice) Notice {
	return Notice{
		ID: stored.ID, Kind: stored.Kind, ConversationID: stored.ConversationID, Time: stored.Time, Warning: Sanction(stored.Warning),
	}
}

// presentAll never returns nil, which JSON would encode as null.
func presentAll[Record, View any](records []Record, present func(Record) View) []View {
	views := make([]View, len(records))
	for index, record := range records {
		views[index] = present(record)
	}
	return views
}

// evaluateView runs change as one transaction, and presents the record that it returns.
func evaluateView[Record, View any](c *Client, present func(Record) View, change func() (Record, error)) (View, error) {
	return database.Evaluate(&c.env.DB, func() (view View, _ error) {
		record, err := change()
		if err != nil {
			return view, err
		}
		return present(record), nil
	})
}

// evaluateViews is evaluateView for a list of records.
func evaluateViews[Record, View any](c *Client, present func(Record) View, list func() []Record) ([]View, error) {
	return database.Evaluate(&c.env.DB, func() ([]View, error) { return presentAll(list(), present), nil })
}

package verifier

import (
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Verifier checks franking, and is the only source of incoming messages.
type Verifier struct {
	*environment.Environment
}

// VerifyContent is the only source of incoming messages, and so enforces I1. It returns nil unless
// the content of payload is reportable against author, now, and its sender has not delayed it (clock.MaxAnnouncementDelay).
func (v *Verifier) VerifyContent(envelope *schema.ReceivedEnvelope, payload *hushpb.Payload, author [32]byte) *schema.Message {
	round := envelope.Head.Round
	if len(payload.Seed) != franking.SeedSize || v.Clock.IsExpired(round) || round < v.Clock.GetFirstTimelyRound(envelope.AnnouncementRound) {
		return nil
	}
	seed, committed := payloads.CommitPayload(payload)
	report, ok := v.VerifyTrailer(round, seed, committed, envelope.Head.Trailer, author)
	if !ok {
		return nil
	}
	buildMessage := func(id schema.ID, pairIndex uint8) *schema.Message {
		if payload.IsPaired {
			report = payloads.BuildPair(payload).Open(report, pairIndex)
		}
		content, parseErr := franking.ParseContent(report.Content)
		evidence, err := report.Encode()
		isUnknown := parseErr != nil && len(report.Content) > 1 && report.Content[1] != 0 && !franking.ContentKind(report.Content[1]).IsDefined()
		if err != nil || !isUnknown && (parseErr != nil || content.Kind == franking.KindControl || isEmptyContent(content)) {
			return nil
		}
		tag := report.ComputeTag()
		message := &schema.Message{
			ID: id, Sequence: payload.Sequence, Author: author, Content: content, State: schema.MessageDelivered,
			TimeMs: v.Network.CloseTime(round).UnixMilli(), Round: round, Tag: tag[:], Evidence: evidence,
			AnnouncementRound: envelope.AnnouncementRound,
			CompletionRound:   envelope.CompletionRound, OriginalRound: v.findOriginalRound(payload.Sequence, round), IsDated: payload.IsDated,
			IsLate: round+v.Network.CountRounds(directory.ReportWindow-directory.MessageLifetime) < v.Clock.GetOpenRound(),
		}
		if isUnknown {
			message.UnknownContent, message.Extension = report.Content, payload.ProtoReflect().GetUnknown()
		}
		return message
	}
	message := buildMessage(envelope.ID, payloads.PairIndexText)
	if message == nil {
		return nil
	}
	if message.IsAction() && !message.ParseAction(payload) {
		return nil
	}
	if len(payload.ReplyTo) == len(message.ReplyTo) && !message.IsAction() {
		message.ReplyTo = schema.ID(payload.ReplyTo)
	}
	message.ParseLocators(payload)
	if payload.IsPaired && len(payload.PairedName) > 0 {
		if name := buildMessage(derivePairedNameID(envelope.ID), payloads.PairIndexName); name != nil &&
			name.Content.Kind == franking.KindDisplayName {
			message.PairedName = name
		}
	}
	return message
}

// findOriginalRound is projection.FindOriginalRound with the losses that the indexes have shown.
func (v *Verifier) findOriginalRound(sequence, headRound uint64) uint64 {
	var log schema.ReplyLog
	if projection.GetSequenceRound(sequence) < headRound {
		v.DB.LoadValue(log.GetKey(), &log)
	}
	var losses []projection.Interval
	for _, gap := range log.Gaps {
		losses = append(losses, projection.Interval{FirstRound: gap.FirstRound, EndRound: gap.LastRound + 1})
	}
	return projection.FindOriginalRound(projection.GetSequenceRound(sequence), headRound, losses)
}

// isEmptyContent reports whether content is an empty text or name. An empty name would hide the next rename.
func isEmptyContent(content franking.Content) bool {
	if content.Kind == franking.KindContactRequest {
		return content.Name == ""
	} else if !content.Attachment.IsZero() {
		return false
	}
	return !content.Kind.IsAction() && content.Text == ""
}

func (v *Verifier) VerifyTrailer(round uint64, seed franking.Seed, content, trailer []byte, author [32]byte) (franking.Report, bool) {
	for _, keys := range v.Documents.ListDirectories(round) {
		verifier := franking.Verifier{Network: v.Network.ID, HopKeys: keys.FrankingKeys}
		if report, err := verifier.VerifyMessage(round, seed, content, trailer, author); err == nil {
			return report, true
		}
	}
	return franking.Report{}, false
}

// VerifyRequest is VerifyContent for a request that claims to be from memberKey. It accepts one from before a current
// block, which ListRequests hides.
func (v *Verifier) VerifyRequest(envelope *schema.ReceivedEnvelope, payload *hushpb.Payload, memberKey []byte) *schema.Message {
	if len(memberKey) != 32 || [32]byte(memberKey) == v.Profile.MemberKey ||
		v.Profile.FindBlockEnd([32]byte(memberKey), envelope.Head.Round) != 0 ||
		v.Profile.WasWrittenDuringBlock([32]byte(memberKey), payload) {
		return nil
	}
	message := v.VerifyContent(envelope, payload, [32]byte(memberKey))
	if message == nil || message.Content.Kind != franking.KindContactRequest {
		return nil
	}
	return message
}

// Wire connects v to its dependencies, and precedes every other use.
func (v *Verifier) Wire(env *environment.Environment) {
	*v = Verifier{Environment: env}
}

// derivePairedNameID returns the ID of the name that the text with textID carries.
func derivePairedNameID(textID schema.ID) schema.ID {
	return schema.DeriveID(append([]byte("paired name\x00"), textID[:]...))
}

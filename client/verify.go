package client

import (
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// contentVerifier checks franking, and is the only source of incoming messages.
type contentVerifier struct {
	*environment
}

// verifyContent is the only source of incoming messages, and so enforces I1. It returns nil unless
// the content of payload is reportable against author, now, and its sender has not delayed it (maxAnnouncementDelay).
func (v *contentVerifier) verifyContent(envelope *receivedEnvelope, payload *hushpb.Payload, author [32]byte) *messageRecord {
	round := envelope.head.Round
	if len(payload.Seed) != franking.SeedSize || v.clock.isExpired(round) || round < v.clock.getFirstTimelyRound(envelope.announcementRound) {
		return nil
	}
	seed, committed := commitPayload(payload)
	report, ok := v.verifyTrailer(round, seed, committed, envelope.head.Trailer, author)
	if !ok {
		return nil
	}
	buildMessage := func(id identifier, pairIndex uint8) *messageRecord {
		if payload.IsPaired {
			report = buildPair(payload).Open(report, pairIndex)
		}
		content, parseErr := franking.ParseContent(report.Content)
		evidence, err := report.Encode()
		isUnknown := len(report.Content) > 1 && franking.ContentKind(report.Content[1]) > franking.KindControl
		if err != nil || !isUnknown && (parseErr != nil || content.Kind == franking.KindControl || isEmptyContent(content)) {
			return nil
		}
		tag := report.ComputeTag()
		message := &messageRecord{
			ID: id, Sequence: payload.Sequence, Author: author, Content: content, State: MessageDelivered,
			TimeMs: v.network.CloseTime(round).UnixMilli(), Round: round, Tag: tag[:], evidence: evidence, announcementRound: envelope.announcementRound,
			completionRound: envelope.completionRound, OriginalRound: v.findOriginalRound(payload.Sequence, round), IsDated: payload.IsDated,
			IsLate: round+v.network.CountRounds(directory.ReportWindow-directory.MessageLifetime) < v.clock.getOpenRound(),
		}
		if isUnknown {
			message.unknownContent, message.extension = report.Content, payload.ProtoReflect().GetUnknown()
		}
		return message
	}
	message := buildMessage(envelope.id, pairIndexText)
	if message == nil {
		return nil
	}
	if len(payload.ReplyTo) == len(message.ReplyTo) {
		message.ReplyTo = identifier(payload.ReplyTo)
	}
	if payload.IsPaired && len(payload.PairedName) > 0 {
		if name := buildMessage(derivePairedNameID(envelope.id), pairIndexName); name != nil && name.Content.Kind == franking.KindDisplayName {
			message.pairedName = name
		}
	}
	return message
}

// findOriginalRound is projection.FindOriginalRound with the losses that the indexes have shown.
func (v *contentVerifier) findOriginalRound(sequence, headRound uint64) uint64 {
	var log replyLog
	if getSequenceRound(sequence) < headRound {
		v.db.LoadValue(log.GetKey(), &log)
	}
	var losses []projection.Interval
	for _, gap := range log.Gaps {
		losses = append(losses, projection.Interval{FirstRound: gap.FirstRound, EndRound: gap.LastRound + 1})
	}
	return projection.FindOriginalRound(getSequenceRound(sequence), headRound, losses)
}

// isEmptyContent reports whether content is an empty text or name. An empty name would hide the next rename.
func isEmptyContent(content franking.Content) bool {
	if content.Kind == franking.KindContactRequest {
		return content.Name == ""
	}
	return content.Text == ""
}

func (v *contentVerifier) verifyTrailer(round uint64, seed franking.Seed, content, trailer []byte, author [32]byte) (franking.Report, bool) {
	for _, keys := range v.documents.ListDirectories(round) {
		verifier := franking.Verifier{Network: v.network.ID, HopKeys: keys.FrankingKeys}
		if report, err := verifier.VerifyMessage(round, seed, content, trailer, author); err == nil {
			return report, true
		}
	}
	return franking.Report{}, false
}

// verifyRequest is verifyContent for a request that claims to be from memberKey. It accepts one from before a current
// block, which listRequests hides.
func (v *contentVerifier) verifyRequest(envelope *receivedEnvelope, payload *hushpb.Payload, memberKey []byte) *messageRecord {
	if len(memberKey) != 32 || [32]byte(memberKey) == v.profile.MemberKey || v.profile.findBlockEnd([32]byte(memberKey), envelope.head.Round) != 0 ||
		v.profile.wasWrittenDuringBlock([32]byte(memberKey), payload) {
		return nil
	}
	message := v.verifyContent(envelope, payload, [32]byte(memberKey))
	if message == nil || message.Content.Kind != franking.KindContactRequest {
		return nil
	}
	return message
}

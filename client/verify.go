package client

import (
	"hushmarket.example/hush/franking"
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
		if parseErr != nil || err != nil || content.Kind == franking.KindControl || isEmptyContent(content) {
			return nil
		}
		tag := report.ComputeTag()
		return &messageRecord{
			ID: id, Sequence: payload.Sequence, Author: author, Content: content, State: MessageDelivered,
			TimeMs: v.network.CloseTime(round).UnixMilli(), Round: round, Tag: tag[:], evidence: evidence, announcementRound: envelope.announcementRound,
			isAhead: envelope.isAhead, IsProvisional: envelope.isAhead,
		}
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

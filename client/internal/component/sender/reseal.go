package sender

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
)

// ResealText keeps the order of the texts. The ID, which is the envelope's hash, changes.
func (s *Sender) ResealText(conversation *schema.Conversation, entry *schema.OutboxEntry) {
	previous := s.outbox.FindEntryMessage(entry)
	message := *previous
	if entry.MinSequence != 0 {
		message.Sequence, message.IsDated = entry.MinSequence, s.Clock.SequenceLead <= entry.SealedRound
	}
	s.files.RenewStaleUpload(&message)
	payload := s.buildTextPayload(conversation, &message)
	if conversation.Group != nil {
		sealed := entry.ParsePost()
		payload.AuthorProof, payload.IsNameOptional = sealed.AuthorProof, sealed.IsNameOptional
		if len(sealed.PairedName) > 0 {
			entry.Name, payload.PairedName = s.Profile.Name, s.Profile.NewNamePayload().Content
		}
	}
	envelope := s.composer.SealEncoded(conversation, payloads.EncodePayload(payload))
	message.ID = schema.DeriveID(envelope)
	s.messages.DeleteMessage(previous)
	s.messages.InsertText(conversation, &message)
	if conversation.Group != nil {
		s.messages.MarkReceived(message.ID)
	}
	s.outbox.RecordReplacement(previous.ID, message.ID)

	entry.MessageID, entry.Message = message.ID, &message
	entry.QuotesResealedText, entry.MinSequence = false, 0
	entry.Seed, entry.Content = payloads.CommitPayload(payload)
	entry.SetFragments(channel.Split(envelope, s.Network.OnionLayout.RecordBodySize, conversation.Contact != nil))
	s.DB.SaveRecord(entry)
}

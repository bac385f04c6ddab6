package client

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// buildModelFile returns the file whose caption is label. Its upload takes one round, or six.
func buildModelFile(label string, size int) []byte {
	return bytes.Repeat([]byte(label+" "), size)[:size]
}

// sendFile sends a document, or a voice note, which is downloaded without a request.
func (w *modelWorld) sendFile(author *member, conversationID string, parameter int) {
	if w.chunkStore == nil {
		w.enableChunkStore()
	}
	label := fmt.Sprintf("m%d", len(w.oracle.messages))
	file := PreparedFile{Data: slices.Concat([]byte("OggS\x00"), buildModelFile(label, []int{100, 7000, 7000, 190_000}[parameter%4]))}
	if parameter%4 < 2 {
		file.Duration = time.Second
	}
	sent, err := author.SendFile(conversationID, file, label, "")
	if w.recordCall(err, "%v sends %s with a file of %d bytes to %s", getModelName(author), label, len(file.Data),
		w.oracle.describeConversation(author, conversationID)) {
		w.oracle.recordSend(author, sent)
	}
}

// loseChunks rolls back the chunk store alone. That excuses no loss of a text, and no notice.
func (w *modelWorld) loseChunks() {
	w.recordCall(nil, "the chunk store loses the chunks after round %d", w.serverCopyRound)
	w.chunkStore.loseChunks(w.serverCopyRound)
	w.losses = append(w.losses, &hushpb.AcceptedLoss{
		FirstRound: w.serverCopyRound + 1, LastRound: w.round, AnnouncedRound: w.round + 1, IsChunksOnly: true,
	})
}

// checkFiles follows finishRun. Each member must get the bytes of every file that it shows, unless both the servers and the
// author may have lost it. No profile may keep a file without its message.
func (w *modelWorld) checkFiles() {
	if w.chunkStore == nil {
		return
	}
	w.advanceRounds(100) // The authors repeat the lost uploads.
	for _, m := range w.members {
		shown := m.listFileMessages()
		for _, message := range shown {
			testutil.PanicOnError(m.RequestFile(message.ID))
		}
		m.slotCount = catchUpSlotCount
	}
	w.advanceRounds(30)
	for _, m := range w.members {
		for _, message := range m.listFileMessages() {
			message = w.oracle.restoreOriginalText(message)
			data, _ := m.ReadFile(message.ID)
			index := slices.IndexFunc(w.oracle.messages, func(sent *modelMessage) bool { return sent.text == message.Text })
			mayBeLost := w.oracle.hasRestored[w.oracle.messages[index].author] && (w.oracle.hasRolledBack || len(w.losses) > 0)
			if !bytes.Equal(data[min(len(data), 5):], buildModelFile(message.Text, message.Attachment.Size-5)) &&
				(message.Attachment.State != AttachmentUnavailable || !mayBeLost) {
				reportModelViolation("missing_file", "%s shows %s, whose file is %s", getModelName(m), message.Text, message.Attachment.State)
			}
		}
		for _, table := range []schema.Table{schema.TableActiveFiles, schema.TableIdleFiles, schema.TableRenditions, schema.TableFilePages} {
			for _, key := range m.env.DB.ListKeys(table.BuildKey()) {
				if file := m.files.FindFile(schema.ID(key[1:])); file == nil || m.messages.FindMessage(file.MessageID) == nil {
					reportModelViolation("orphaned_file", "%s keeps a file without a message, in table %d", getModelName(m), table)
				}
			}
		}
		if storedSum, fileSum := m.sumFileCharges(); storedSum != fileSum {
			reportModelViolation("wrong_count", "%s counts %d bytes of automatic downloads, and has %d", getModelName(m), storedSum, fileSum)
		}
	}
}

func (m *member) listFileMessages() (messages []Message) {
	for _, conversation := range testutil.RequireValue(m.ListConversations()) {
		messages = append(messages, testutil.RequireValue(m.ListMessages(conversation.ID, Page{}))...)
	}
	return slices.DeleteFunc(messages, func(message Message) bool { return message.Attachment == nil })
}

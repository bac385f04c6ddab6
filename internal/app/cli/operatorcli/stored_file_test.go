package operatorcli_test

import (
	"bytes"
	"crypto/rand"
	"errors"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/testutil"
)

// storedFile is a delivered file whose recipient has not been online since.
type storedFile struct {
	fixture
	sender, recipient         *client.Client
	conversationID, messageID string
	data                      []byte
}

// storeRepeatableFile leaves the sender online, so that it uploads the file again after an announced loss.
func (f fixture) storeRepeatableFile(inviteCode string) *storedFile {
	joinMember := func() *client.Client {
		member := testutil.RequireValue(client.Join(f.ctx, client.Options{}, inviteCode, "Member"))
		f.Cleanup(func() { member.Close() })
		return member
	}
	file := &storedFile{fixture: f, sender: joinMember(), recipient: joinMember(), data: make([]byte, 20_000)}
	rand.Read(file.data)
	go func() { _ = file.sender.Run(f.ctx) }()
	file.conversationID = testutil.RequireValue(harness.Introduce(file.sender, file.recipient))
	file.messageID = testutil.RequireValue(file.sender.SendFile(file.conversationID, client.PreparedFile{Data: file.data}, "", "")).ID
	if message, err := file.sender.WaitMessage(f.ctx, file.messageID); message.State != "delivered" {
		f.Fatalf("the file is %q, expected delivered: %v", message.State, err)
	}
	return file
}

// storeFile leaves the servers with the only reachable copy.
func (f fixture) storeFile(inviteCode string) *storedFile {
	file := f.storeRepeatableFile(inviteCode)
	testutil.PanicOnError(file.sender.Close())
	return file
}

// checkDownload brings the recipient online. The file may be unavailable until its sender has uploaded it again.
func (s *storedFile) checkDownload() {
	s.Helper()
	go func() { _ = s.recipient.Run(s.ctx) }()
	nodetest.WaitUntil(s, "the recipient has the file", func() bool {
		data, err := s.recipient.WaitFile(s.ctx, s.messageID)
		if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrFileUnavailable) {
			return false
		} else if err != nil || !bytes.Equal(data, s.data) {
			s.Fatalf("the download has %d bytes and error %v, expected the %d that were sent", len(data), err, len(s.data))
		}
		return true
	})
}

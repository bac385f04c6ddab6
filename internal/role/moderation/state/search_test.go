package state

import (
	"bytes"
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func FuzzFindField(f *testing.F) {
	f.Add([]byte("name"), []byte("text"))
	f.Add([]byte{}, []byte{0x22, 0xff})
	f.Fuzz(func(t *testing.T, name, text []byte) {
		findField(text, textField) // Arbitrary bytes must not cause a panic.
		encoded := hushpb.Marshal(&hushpb.Case{Id: "id", Message: &hushpb.ReportedMessage{Sender: "sender", Kind: 1, Name: name, Text: text}})
		message := findField(encoded, caseMessageField)
		if string(findField(encoded, caseIDField)) != "id" || string(findField(message, senderField)) != "sender" ||
			!bytes.Equal(findField(message, nameField), name) || !bytes.Equal(findField(message, textField), text) {
			t.Errorf("the fields of %x differ from those that were encoded", encoded)
		}
	})
}

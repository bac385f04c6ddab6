package state

import (
	"bytes"
	"regexp"

	"google.golang.org/protobuf/encoding/protowire"

	"hushmarket.example/hush/internal/base/textfold"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

var caseIDPattern = regexp.MustCompile(`^[0-9a-f]{32}$`)

// The field numbers that a search reads, of Case and of ReportedMessage.
const (
	caseIDField, caseMessageField     = 1, 2
	senderField, nameField, textField = 1, 3, 4
)

// searchQuery is a moderator's query in the two forms that are compared.
type searchQuery struct {
	foldedText []byte
	// identifier has no spaces, which displayed IDs do.
	identifier string
	isCaseID   bool
}

func parseQuery(typed string) searchQuery {
	identifier := textfold.FoldIdentifier(typed)
	return searchQuery{[]byte(textfold.FoldPhrase(typed)), identifier, caseIDPattern.MatchString(identifier)}
}

func (q searchQuery) matchText(text []byte) bool {
	var buffer [256]byte
	return bytes.Contains(textfold.AppendPhrase(buffer[:0], text), q.foldedText)
}

func (q searchQuery) matchIdentifier(identifier []byte) bool {
	return bytes.HasPrefix(identifier, []byte(q.identifier))
}

// matchCase takes an encoded case, because decoding each would triple the time of a search. It does not look for a whole
// case ID in text, where another sender could have quoted it.
func (q searchQuery) matchCase(encoded []byte) bool {
	message := findField(encoded, caseMessageField)
	return q.matchIdentifier(findField(encoded, caseIDField)) || q.matchIdentifier(findField(message, senderField)) ||
		!q.isCaseID && (q.matchText(findField(message, textField)) || q.matchText(findField(message, nameField)))
}

func (q searchQuery) matchInvite(invite *hushpb.Invite) bool {
	return q.matchIdentifier([]byte(invite.Id)) || q.matchText([]byte(invite.Label)) || q.matchText([]byte(invite.Creator))
}

// findField returns the first length-delimited field with that number in an encoded message, or nil.
func findField(encoded []byte, number protowire.Number) []byte {
	for len(encoded) > 0 {
		next, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return nil
		}
		if next == number && wireType == protowire.BytesType {
			value, _ := protowire.ConsumeBytes(encoded[protowire.SizeTag(next):])
			return value
		}
		encoded = encoded[size:]
	}
	return nil
}

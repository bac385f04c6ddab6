package state

import (
	"regexp"
	"strings"

	"hushmarket.example/hush/internal/base/textfold"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

var caseIDPattern = regexp.MustCompile(`^[0-9a-f]{32}$`)

// searchQuery is a moderator's query in the two forms that are compared.
type searchQuery struct {
	foldedText string
	// identifier has no spaces, which displayed IDs do.
	identifier string
}

func parseQuery(typed string) searchQuery {
	return searchQuery{textfold.FoldPhrase(typed), textfold.FoldIdentifier(typed)}
}

func (q searchQuery) matchText(text string) bool {
	return strings.Contains(textfold.FoldPhrase(text), q.foldedText)
}

// matchCase does not look for a whole case ID in text, where another sender could have quoted it.
func (q searchQuery) matchCase(c *hushpb.Case, isCaseID bool) bool {
	return strings.HasPrefix(c.Id, q.identifier) || strings.HasPrefix(c.Message.GetSender(), q.identifier) ||
		!isCaseID && (q.matchText(string(c.Message.GetText())) || q.matchText(string(c.Message.GetName())))
}

func (q searchQuery) matchInvite(invite *hushpb.Invite) bool {
	return strings.HasPrefix(invite.Id, q.identifier) || q.matchText(invite.Label) || q.matchText(invite.Creator)
}

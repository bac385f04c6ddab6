package conversations

import (
	"slices"

	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// Authors stores what each conversation knows of each author: names, sequence numbers and proven keys.
type Authors struct {
	*environment.Environment
	conversations *Table
}

func (t *Authors) LoadAuthor(conversationID schema.ID, memberKey [32]byte) (author schema.Author) {
	t.DB.LoadValue(schema.TableAuthors.BuildKey(conversationID[:], memberKey[:]), &author)
	return author
}

func (t *Authors) PutAuthor(conversationID schema.ID, memberKey [32]byte, author schema.Author) {
	t.DB.PutValue(schema.TableAuthors.BuildKey(conversationID[:], memberKey[:]), author)
}

func (t *Authors) UpdateAuthor(conversation *schema.Conversation, memberKey [32]byte, change func(*schema.Author)) {
	author := t.LoadAuthor(conversation.ID, memberKey)
	change(&author)
	t.PutAuthor(conversation.ID, memberKey, author)
}

// MapRoster returns the entries of state, which may be nil, by member key.
func MapRoster(state *group.State) map[[32]byte]group.Member {
	members := map[[32]byte]group.Member{}
	if state != nil {
		for _, member := range state.Roster {
			members[member.MemberKey] = member
		}
	}
	return members
}

// RequireProofs marks the author keys that next has and previous, which may be nil, lacks.
func (t *Authors) RequireProofs(conversation *schema.Conversation, previous, next *group.State) {
	if previous == next {
		return
	}
	previousMembers := MapRoster(previous)
	for _, member := range next.Roster {
		replaced, isInRoster := previousMembers[member.MemberKey]
		if replaced.AuthorKey == member.AuthorKey || member.MemberKey == t.Profile.MemberKey {
			continue
		}
		t.UpdateAuthor(conversation, member.MemberKey, func(author *schema.Author) {
			if isInRoster && !author.NeedsProof {
				author.AddProvenKey(replaced.AuthorKey)
			}
			author.NeedsProof, author.WasRemoved = true, false
		})
	}
}

// MarkAuthenticated records that member has proved both of its keys.
func (t *Authors) MarkAuthenticated(conversation *schema.Conversation, member group.Member) {
	t.UpdateAuthor(conversation, member.MemberKey, func(author *schema.Author) { author.AddProvenKey(member.AuthorKey) })
	t.conversations.SaveConversation(conversation)
}

// AuthenticateAuthor reports whether author's keys belong together, by an earlier proof or by proof, which is for state.
func (t *Authors) AuthenticateAuthor(conversation *schema.Conversation, state *group.State, author group.Member, proof []byte) bool {
	record := t.LoadAuthor(conversation.ID, author.MemberKey)
	// An unguarded group is from the first release, and its trusted authors prove their keys too.
	if slices.Contains(record.ProvenKeys, author.AuthorKey) || !record.NeedsProof && state.IsGuarded() {
		return true
	}
	isProven := state.VerifyAuthor(conversation.ID[:], author, proof)
	if isProven {
		t.MarkAuthenticated(conversation, author)
	}
	return isProven || !record.NeedsProof
}

// DescribeMember returns the participant with memberKey, which the caller has authenticated.
func (t *Authors) DescribeMember(conversation *schema.Conversation, memberKey [32]byte) schema.Participant {
	if memberKey == t.Profile.MemberKey {
		return schema.Participant{MemberKey: memberKey, Name: t.Profile.Name}
	}
	return schema.Participant{MemberKey: memberKey, Name: t.LoadAuthor(conversation.ID, memberKey).Name}
}

// DescribeEntry is DescribeMember for a roster entry, which may be unauthenticated.
func (t *Authors) DescribeEntry(conversation *schema.Conversation, member group.Member) schema.Participant {
	if !t.LoadAuthor(conversation.ID, member.MemberKey).IsAuthenticated(member.AuthorKey) {
		return schema.Participant{MemberKey: member.MemberKey, UnprovenKey: member.AuthorKey}
	}
	return t.DescribeMember(conversation, member.MemberKey)
}

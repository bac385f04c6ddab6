package messages

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
)

// The Position of another member's action is the round that completed it. Package groupchanges decides which actions are revoked.

// ReviseActions sets IsRevoked on each of the other members' actions of rounds to the result of isRevoked.
func (t *Table) ReviseActions(conversation *schema.Conversation, rounds schema.RoundRange, isRevoked func(*schema.Message) bool) {
	for _, action := range t.listActionsOfRounds(conversation, rounds) {
		if isRevoked(action) != action.IsRevoked {
			action.IsRevoked = !action.IsRevoked
			t.DB.PutValue(action.BuildKey(), action)
			t.storeAction(action)
		}
	}
}

func (t *Table) listActionsOfRounds(conversation *schema.Conversation, rounds schema.RoundRange) []*schema.Message {
	span := store.Span{
		Start: schema.TableActions.BuildKey(conversation.ID[:], schema.EncodeUint64(max(rounds.FirstRound, 1))),
		End:   schema.TableActions.BuildKey(conversation.ID[:], schema.EncodeUint64(rounds.LastRound+1)),
	}
	return slices.Collect(database.ScanValues[schema.Message](&t.DB, span))
}

// IsActionLost reports whether the servers may have lost the transmission of action that this member has read.
func (t *Table) IsActionLost(action *schema.Message) bool {
	losses := grouphistory.LoadLosses(t.Environment)
	return losses.ContainsRound(action.Round) || losses.ContainsRound(max(action.Position, action.CompletionRound))
}

// AwaitsRepetition reports whether message is another member's action in a group, and a head of round replaces its transmission.
func (t *Table) AwaitsRepetition(message *schema.Message, round uint64) bool {
	return message.IsAction() && message.Author != t.Profile.MemberKey && t.conversations.ByID[message.ConversationID].Group != nil &&
		round > message.Round && (message.IsRevoked || t.IsActionLost(message))
}

// RepeatAction gives stored the rounds and the evidence of verified, for which AwaitsRepetition is true.
func (t *Table) RepeatAction(stored, verified *schema.Message) {
	previousKey := stored.BuildKey()
	stored.Round, stored.Tag, stored.IsLate, stored.IsRevoked = verified.Round, verified.Tag, verified.IsLate, verified.IsRevoked
	t.relocateRow(previousKey, stored, verified.CompletionRound)
	if stored.Content.Text != "" {
		t.DB.Put(schema.TableEvidence.BuildKey(stored.ID[:]), verified.Evidence)
	}
	t.storeAction(stored)
}

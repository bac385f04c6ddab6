package groupannounce

import (
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// A welcome can expire unread, and its member then knows no channel of the group. So the admin keeps the route of the welcome until that
// member has posted, and answers a query among the link's withdrawals with another welcome.

const (
	// SentWelcomeLifetime is the time for which an admin answers queries, and for which a requester sends them.
	SentWelcomeLifetime = 365 * 24 * time.Hour
	// maxSentWelcomeCount bounds a group's SentWelcomes.
	maxSentWelcomeCount = 2 * schema.MaxGroupSize
)

// SentWelcome is the welcome of a member who may not have read it.
type SentWelcome struct {
	Member      group.Member
	Route       schema.Route
	ApprovalKey channel.Key
	// Round is when this admin last answered.
	Round uint64
}

// BuildWelcomeKey returns the key of the SentWelcome to the member with memberKey.
func BuildWelcomeKey(conversation *schema.Conversation, memberKey [32]byte) []byte {
	return schema.TableWelcomes.BuildKey(conversation.ID[:], memberKey[:])
}

func (w *Welcomer) retainWelcome(conversation *schema.Conversation, added schema.Intent) {
	if added.ApprovalKey != (channel.Key{}) {
		w.DB.PutValue(BuildWelcomeKey(conversation, added.Member.MemberKey), SentWelcome{
			Member: added.Member, Route: added.WelcomeRoute, ApprovalKey: added.ApprovalKey, Round: w.Clock.GetCurrentRound(),
		})
	}
}

// ConfirmWelcome follows a post of round by author, who therefore has a version of the group.
func (w *Welcomer) ConfirmWelcome(conversation *schema.Conversation, author group.Member, round uint64) {
	var welcome SentWelcome
	g, key := conversation.Group, BuildWelcomeKey(conversation, author.MemberKey)
	if len(g.WithdrawalKeys)+len(g.SharedWithdrawalKeys) > 0 && w.DB.LoadValue(key, &welcome) && round >= welcome.Round {
		w.DB.Delete(key)
	}
}

// SweepWelcomes erases the SentWelcomes that are older than SentWelcomeLifetime, or whose queries are no longer read.
func (w *Welcomer) SweepWelcomes(conversation *schema.Conversation) {
	g, keys := conversation.Group, w.DB.ListKeys(schema.TableWelcomes.BuildKey(conversation.ID[:]))
	for _, key := range keys {
		var welcome SentWelcome
		w.DB.LoadValue(key, &welcome)
		if len(g.WithdrawalKeys)+len(g.SharedWithdrawalKeys) == 0 ||
			len(keys) > maxSentWelcomeCount && !g.HasMember(welcome.Member.MemberKey) ||
			w.Clock.GetCurrentRound() >= welcome.Round+w.Network.CountRounds(SentWelcomeLifetime) {
			w.DB.Delete(key)
		}
	}
}

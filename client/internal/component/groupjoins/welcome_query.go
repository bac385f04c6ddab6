package groupjoins

import (
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// answerWelcomeQuery takes a record among a link's withdrawals. Any holder of the link can replay a query, so each member gets at most
// one answer a day.
func (a *Admissions) answerWelcomeQuery(conversation *schema.Conversation, envelope *schema.ReceivedEnvelope) {
	for _, welcome := range database.ListValues[groupannounce.SentWelcome](&a.DB, schema.TableWelcomes.BuildKey(conversation.ID[:])) {
		if welcome.Round >= a.Clock.GetFirstTimelyRound(envelope.CompletionRound) ||
			string(outbox.EncodeWelcomeQuery(welcome.Route.Key)) != string(envelope.Data) {
			continue
		}
		welcome.Round = a.Clock.GetCurrentRound()
		a.DB.PutValue(groupannounce.BuildWelcomeKey(conversation, welcome.Member.MemberKey), welcome)
		if a.Profile.IsAdmin(conversation) && conversation.Group.State.FindRole(welcome.Member) != group.RoleNone {
			a.intents.AddIntent(conversation, schema.Intent{
				Kind: schema.IntentWelcome, Member: welcome.Member, WelcomeRoute: welcome.Route, RequestRound: envelope.CompletionRound,
			})
		} else {
			a.welcomer.SendRefusal(conversation, welcome.Member.MemberKey, welcome.Route, hushpb.GroupRefusal_GROUP_REFUSAL_UNABLE)
		}
	}
}

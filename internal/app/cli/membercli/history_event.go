package membercli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/safetext"
)

var eventTemplates = map[client.HistoryEventKind]string{
	client.HistoryRenamed:         "{actor} is now called {text}",
	client.HistoryGroupRenamed:    "{actor} named the group {text}",
	client.HistoryAdded:           "{subject} was added{by}",
	client.HistoryKeyReplaced:     "{subject} was added again with a new key{by}",
	client.HistoryRemoved:         "{subject} was removed{by}",
	client.HistoryLeft:            "{actor} left",
	client.HistoryPromoted:        "{subject} was made an admin{by}",
	client.HistoryDemoted:         "{subject} was made an ordinary member{by}",
	client.HistoryRestricted:      "announcement-only was turned on{by}",
	client.HistoryUnrestricted:    "announcement-only was turned off{by}",
	client.HistoryWithheld:        "posts that claim to be from {actor} are not shown",
	client.HistoryCollapsed:       "{actor} may have written a message while blocked; 'hush message expand {message}' shows it",
	client.HistoryPostsMissed:     "{subject} may not have received some of your posts from before their removal",
	client.HistoryRequestReturned: "{subject} was told to ask another admin to join",
	client.HistoryResynchronized:  "you had missed a change of the group's key; posts may be missing, and your latest ones did not reach the group",
	client.HistoryRequested:       "{actor} asked for this chat{id}: {text}",
	client.HistoryTimerAgreed:     "from here, messages disappear after {timer}",
	client.HistoryTimerEnded:      "{actor} changed the timer; from here, messages are kept",
	client.HistoryChangeFailed:    "{failure}",

	client.HistoryRequestWithdrawn:   "{actor} withdrew the request to join",
	client.HistoryDescriptionChanged: "the description was changed{by}; 'hush group pins' shows it",
	client.HistoryPinned:             "post {message} was pinned{by}",
	client.HistoryUnpinned:           "post {message} was unpinned{by}",
}

var changeTemplates = map[client.GroupChangeKind]string{
	client.ChangeAdd:                 "{subject} was not added",
	client.ChangeRemove:              "{subject} was not removed",
	client.ChangeSetAdmin:            "the role of {subject} was not changed",
	client.ChangeSetTimer:            "the timer was not changed",
	client.ChangeSetAnnouncementOnly: "announcement-only was not changed",
	client.ChangeRename:              "the group was not renamed",
	client.ChangeLeave:               "you have not left the group",
	client.ChangeSetDescription:      "the description was not changed",
	client.ChangePin:                 "the pinned posts were not changed",
	client.ChangeSetLink:             "a shared link was not changed",
}

var causeTexts = map[client.FailureCause]string{
	client.CauseNotAdmin:  "you are no longer an admin",
	client.CauseOnlyAdmin: "you are now the only admin; make another member an admin first",
	client.CauseNotMember: "that member is no longer in the group",
	client.CauseGroupFull: "the group is full",
	client.CauseWithdrawn: "the request was withdrawn",
	client.CauseRestored:  "it was unsent in the backup that you restored",
	client.CauseDeclined:  "another admin had declined the request",
	client.CauseRemoved:   "another admin had removed that member, who can ask again",
	client.CauseSuspended: "your account was suspended",

	client.CauseTooManyPins:  "other admins have used every pin; unpin a post first",
	client.CauseTooManyLinks: "other admins have made too many shared links; revoke one first",
}

// formatParticipant puts the fingerprint first, where no display name can imitate it.
func formatParticipant(participant client.Participant) string {
	switch {
	case participant.IsSelf:
		return participant.Member + " (you)"
	case participant.IsUnauthenticated:
		return participant.Member + " (unconfirmed)"
	case participant.Name == "":
		return participant.Member
	}
	return participant.Member + " " + quoteText(participant.Name)
}

func quoteText(text string) string {
	return `"` + strings.ReplaceAll(safetext.Escape(text), `"`, `\"`) + `"`
}

func formatFailure(change client.GroupChange, subject string) string {
	return strings.ReplaceAll(changeTemplates[change.Kind], "{subject}", subject) + ": " + causeTexts[change.Cause]
}

func formatEvent(event client.HistoryEvent) string {
	actor, subject := formatParticipant(event.Actor), formatParticipant(event.Subject)
	if event.Kind == client.HistoryDemoted && event.Actor.Member == event.Subject.Member {
		return subject + " stopped being an admin"
	}
	var by, failure string
	if actor != "" {
		by = " by " + actor
	}
	if event.Change != nil {
		failure = formatFailure(*event.Change, subject)
	}
	var id string
	if event.MessageID != "" {
		id = " in " + event.MessageID
	}
	timer := time.Duration(event.TimerSeconds) * time.Second
	return strings.NewReplacer("{id}", id, "{message}", event.MessageID, "{timer}", timer.String(), "{actor}", actor, "{by}", by, "{subject}", subject, "{text}", quoteText(event.Text), "{failure}", failure).Replace(eventTemplates[event.Kind])
}

// writeEvents writes the leading events that precede the message with beforeID, and returns the others.
func (i *invocation) writeEvents(output io.Writer, events []client.HistoryEvent, beforeID string) []client.HistoryEvent {
	for ; len(events) > 0 && (events[0].BeforeID == beforeID || beforeID == ""); events = events[1:] {
		fmt.Fprintf(output, "%s  * %s\n", i.caller.Zone.FormatTime(events[0].Time), formatEvent(events[0]))
	}
	return events
}

func listGroupEvents(i *invocation, group client.Conversation) error {
	events, err := i.ListHistoryEvents(group.ID, client.Page{})
	if err != nil {
		return err
	}
	return cli.Print(i.command, events, func(output io.Writer) { i.writeEvents(output, events, "") })
}

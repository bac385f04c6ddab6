package groupannounce

import (
	"time"

	"hushmarket.example/hush/client/internal/schema"
)

// An addition costs every member a read for each announcement that follows it. So in a group of a building's size, a member
// announces itself soon after joining, and after further additions at growing intervals. A quiet time ends that series.
const (
	// MaxNamedGroupSize is the largest group whose members announce their names without having posted.
	MaxNamedGroupSize = 64
	seriesEndInterval = 72 * time.Hour
	// minVersionAge lets the group's name and its pins go first, and one announcement follow a burst of additions.
	minVersionAge = 10 * time.Second
)

var announcementIntervals = [...]time.Duration{0, 30 * time.Second, 4 * time.Minute, 32 * time.Minute, 4 * time.Hour, 24 * time.Hour}

func (a *Announcer) isDelayedAnnouncementDue(conversation *schema.Conversation) bool {
	g := conversation.Group
	interval := announcementIntervals[min(g.AnnouncementCount, uint64(len(announcementIntervals)-1))]
	return conversation.State == schema.ConversationActive && len(g.State.Roster) <= MaxNamedGroupSize && !a.Profile.IsSuspended &&
		a.Clock.GetCurrentRound() >=
			max(g.AnnouncedRound+a.Network.CountRounds(interval), g.VersionRound+a.Network.CountRounds(minVersionAge))
}

// CountAnnouncement takes the round that stored a separate announcement.
func (a *Announcer) CountAnnouncement(conversation *schema.Conversation, round uint64) {
	g := conversation.Group
	if round >= g.AnnouncedRound+a.Network.CountRounds(seriesEndInterval) || a.IsEagerAnnouncer(conversation) {
		g.AnnouncementCount = 0
	}
	g.AnnouncedRound, g.AnnouncementCount = round, g.AnnouncementCount+1
	a.DB.SaveRecord(conversation)
}

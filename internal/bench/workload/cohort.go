package workload

import (
	"slices"
	"time"
)

// A group of one phone makes each delivery a post of its own. In a large run those posts would fill the broadcast hints and
// the group digests many times over. In a cohort, one post reaches every phone, as it does in life.

// addCohort adds size phones with the groups and the activity of template, and their opens and backlogs.
func (p *planner) addCohort(template phone, size int, receivers *Distribution[*phone]) {
	for index := range size {
		template.cohort = append(template.cohort, len(p.Members)+index)
	}
	open := Open{Duration: Forever}
	open.Absence, open.AbsenceKind = p.Workload.Phones.DrawAbsence(p.random)
	var postsEnd time.Duration
	for index := range size {
		added := p.addPhone(template, receivers)
		if index == 0 {
			postsEnd = p.addWarmupBacklog(added, p.drawBacklog(added, open.Absence, true))
		}
		backlogEnd := max(postsEnd, p.addWarmupBacklog(added, p.drawBacklog(added, open.Absence, false)))
		if open.At = max(p.drawFirstOpenTime(), backlogEnd+backlogLead); open.At < p.Workload.SumDurations() {
			p.appendOpen(added.member, open)
		}
	}
}

// addWarmupBacklog returns the time by which the backlog is sent. Only one that exceeds maxBacklogRate outlasts the warm-up.
func (p *planner) addWarmupBacklog(recipient *phone, backlog []int) (end time.Duration) {
	start := -time.Duration(p.Workload.Warmup)
	end = max(-backlogLead, start+time.Duration(len(backlog))*time.Second/maxBacklogRate)
	for _, conversation := range backlog {
		p.addMessageToPhone(p.drawTime(start, end), recipient, conversation)
	}
	return end
}

// findCohortGroup returns an index in Plan.Groups. The group's admin is a foreground member, who writes its backlog.
func (p *planner) findCohortGroup(owner *phone, conversation int) int {
	if owner.groups[conversation] == NoGroup {
		owner.groups[conversation] = len(p.Groups) // The cohort shares this slice.
		p.Groups = append(p.Groups, slices.Concat([]int{p.random.IntN(len(p.senderWeights))}, owner.cohort))
	}
	return owner.groups[conversation]
}

// addCohortDelivery adds one delivery on average: a post by sender, with the inverse of its recipient count as the probability.
func (p *planner) addCohortDelivery(at time.Duration, sender *phone) {
	if p.random.IntN(len(sender.cohort)) == 0 {
		group := p.findCohortGroup(sender, p.drawConversation(true))
		members := p.Groups[group]
		reporter := members[(slices.Index(members, sender.member)+1)%len(members)]
		p.addSend(Send{At: at, Sender: sender.member, Recipient: reporter, Group: group})
	}
}

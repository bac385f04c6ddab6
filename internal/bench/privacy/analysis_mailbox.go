package privacy

import (
	"math"
	"slices"

	"hushmarket.example/hush/onion"
)

// Log-likelihoods for a member who is supposed to use a mailbox.
const (
	// absentLogLikelihood applies if the mailbox was used and the member submitted nothing.
	absentLogLikelihood = -30
	// unreadLogLikelihood applies to each round in which the reader was online and left a record unread, if live reads fail.
	unreadLogLikelihood = -1
	// unexpectedLogLikelihood applies, if live reads work, to a mix read that follows no return, and to a return without the expected read.
	unexpectedLogLikelihood = -3
)

const (
	// returnRounds is the usual limit of the time from a connection to the mix reads of what was written before it.
	returnRounds = 6
	// missedRounds is the age from which a returning member usually finds a row outside the window.
	missedRounds = 32
)

// mailboxActivity holds the round indexes in which the exit saw one address used.
type mailboxActivity struct {
	writeRounds, readRounds []int
	// unreadRounds are those in which a record had waited more than reactionRounds for a read.
	unreadRounds []int
	// bucket is that of the reader, or exceeds all of them for a group. Only a write shows it.
	bucket uint32
}

func listMailboxActivity(rounds []recordedRound) map[[onion.AddressSize]byte]*mailboxActivity {
	mailboxes, unreadSince := map[[onion.AddressSize]byte]*mailboxActivity{}, map[*mailboxActivity]int{}
	for roundIndex, round := range rounds {
		for _, performed := range round.operations {
			if mailboxes[performed.address] == nil {
				mailboxes[performed.address] = new(mailboxActivity)
			}
			mailbox := mailboxes[performed.address]
			if !performed.isWrite {
				mailbox.readRounds = append(mailbox.readRounds, roundIndex)
				delete(unreadSince, mailbox)
				continue
			}
			mailbox.writeRounds, mailbox.bucket = append(mailbox.writeRounds, roundIndex), performed.bucket
			if _, isUnread := unreadSince[mailbox]; !isUnread {
				unreadSince[mailbox] = roundIndex
			}
		}
		for mailbox, since := range unreadSince {
			if roundIndex > since+reactionRounds {
				mailbox.unreadRounds = append(mailbox.unreadRounds, roundIndex)
			}
		}
	}
	return mailboxes
}

// memberHistory is what the entry knows of one member's connections.
type memberHistory struct {
	presence []float32
	sessions []interval
	// logOnlineCount is the logarithm of the number of rounds in presence.
	logOnlineCount float64
}

func (v *entryView) listHistories() (histories []memberHistory) {
	sessions := v.listSessions()
	for member, row := range v.buildPresence() {
		histories = append(histories, memberHistory{row, sessions[member], math.Log(max(computeDotProduct(row, row), 1))})
	}
	return histories
}

// A likelihoodModel returns the log-likelihood of a mailbox's activity, if the member has one role in it.
type likelihoodModel func(*memberHistory, *mailboxActivity) float64

// scoreUniformRounds supposes that the member acts in uniformly chosen rounds of its online time.
func (h *memberHistory) scoreUniformRounds(activeRounds []int) (logLikelihood float64) {
	for _, roundIndex := range activeRounds {
		logLikelihood += float64(1-h.presence[roundIndex])*absentLogLikelihood - h.logOnlineCount
	}
	return logLikelihood
}

func (h *memberHistory) scoreWriter(mailbox *mailboxActivity) float64 {
	return h.scoreUniformRounds(mailbox.writeRounds)
}

// scoreMixReader supposes that the member reads every record through the mix.
func (h *memberHistory) scoreMixReader(mailbox *mailboxActivity) float64 {
	logLikelihood := h.scoreUniformRounds(mailbox.readRounds)
	for _, roundIndex := range mailbox.unreadRounds {
		logLikelihood += float64(h.presence[roundIndex]) * unreadLogLikelihood
	}
	return logLikelihood
}

// scoreLiveReader supposes that the member reads through the mix only on its return, and only what it has missed.
func (h *memberHistory) scoreLiveReader(mailbox *mailboxActivity) (logLikelihood float64) {
	for index, roundIndex := range mailbox.readRounds {
		logLikelihood += float64(1-h.presence[roundIndex]) * absentLogLikelihood
		isFirstOfSeries := index == 0 || mailbox.readRounds[index-1]+returnRounds < roundIndex
		if isFirstOfSeries && !slices.ContainsFunc(h.sessions, func(session interval) bool { return session.limitLength(returnRounds).containsRound(roundIndex) }) {
			logLikelihood += unexpectedLogLikelihood
		}
	}
	var offlineSince int
	for _, session := range h.sessions {
		hasMissedWrite := slices.ContainsFunc(mailbox.writeRounds, interval{offlineSince, session.start - missedRounds}.containsRound)
		if hasMissedWrite && session.end-session.start >= returnRounds && !slices.ContainsFunc(mailbox.readRounds, session.containsRound) {
			logLikelihood += unexpectedLogLikelihood
		}
		offlineSince = session.end
	}
	return logLikelihood
}

// intersectMailboxes is the analysis of the entry and the exit together. The score is the expected number of
// mailboxes that one member writes and the other reads.
func intersectMailboxes(view *entryView, mailboxes map[[onion.AddressSize]byte]*mailboxActivity, scoreReader likelihoodModel) scorer {
	histories := view.listHistories()
	var writers, readers [][]float64
	for _, mailbox := range mailboxes {
		if len(mailbox.writeRounds) == 0 || mailbox.bucket >= uint32(len(view.hintCounts[0])) {
			continue
		}
		writers = append(writers, computePosterior(len(histories), func(member int) float64 { return histories[member].scoreWriter(mailbox) }))
		readers = append(readers, computePosterior(len(histories), func(member int) float64 {
			if view.buckets[member] != int(mailbox.bucket) {
				return -math.MaxFloat64
			}
			return scoreReader(&histories[member], mailbox)
		}))
	}
	return func(target int) []float64 {
		scores := make([]float64, len(histories))
		for index, writer := range writers {
			for member := range scores {
				scores[member] += writer[target]*readers[index][member] + writer[member]*readers[index][target]
			}
		}
		return scores
	}
}

// computePosterior normalizes the members' likelihoods.
func computePosterior(memberCount int, getLogLikelihood func(member int) float64) []float64 {
	posterior := make([]float64, memberCount)
	for member := range posterior {
		posterior[member] = getLogLikelihood(member)
	}
	highest, sum := slices.Max(posterior), 0.0
	for member, logLikelihood := range posterior {
		posterior[member] = math.Exp(logLikelihood - highest)
		sum += posterior[member]
	}
	for member := range posterior {
		posterior[member] /= sum
	}
	return posterior
}

// intersectGroupMailboxes is the analysis of the entry and the exit together, for groups. A member fits a group's mailbox
// if its presence correlates with the writes, and its returns with the reads. The score is the fit to the target's best mailbox.
func intersectGroupMailboxes(view *entryView, mailboxes map[[onion.AddressSize]byte]*mailboxActivity) scorer {
	sessions, returns := view.listSessions(), view.listSessions()
	for _, own := range returns {
		for index := range own {
			own[index] = own[index].limitLength(returnRounds)
		}
	}
	markRounds := func(roundIndexes []int) []float32 {
		marks := make([]float32, len(view.submissions))
		for _, roundIndex := range roundIndexes {
			marks[roundIndex] = 1
		}
		return marks
	}
	var fits [][]float64
	for _, mailbox := range mailboxes {
		if mailbox.bucket >= uint32(len(view.hintCounts[0])) {
			fit := correlateSessions(sessions, markRounds(mailbox.writeRounds))
			for member, correlation := range correlateSessions(returns, markRounds(mailbox.readRounds)) {
				fit[member] += correlation
			}
			fits = append(fits, fit)
		}
	}
	return func(target int) []float64 {
		best := make([]float64, len(sessions))
		for _, fit := range fits {
			if fit[target] > best[target] {
				best = fit
			}
		}
		return best
	}
}

package privacy

import (
	"math"
	"slices"

	"hushmarket.example/hush/onion"
)

// Log-likelihoods of one round, for a member who is supposed to use a mailbox.
const (
	// absentLogLikelihood applies if the mailbox was used and the member submitted nothing.
	absentLogLikelihood = -30
	// unreadLogLikelihood applies if the reader was online and left a record unread.
	unreadLogLikelihood = -1
)

// mailboxActivity holds the round indexes in which the exit saw one address used.
type mailboxActivity struct {
	writeRounds, readRounds []int
	// unreadRounds are those in which a record had waited more than maxLagRounds for a read.
	unreadRounds []int
	// bucket is that of the reader. Only a write shows it.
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
			if roundIndex > since+maxLagRounds {
				mailbox.unreadRounds = append(mailbox.unreadRounds, roundIndex)
			}
		}
	}
	return mailboxes
}

// countReadLags returns how often a record was first read 0 to trendRadiusRounds-1 rounds after its write.
func countReadLags(rounds []recordedRound) []float32 {
	frequencies := make([]float32, trendRadiusRounds)
	for _, mailbox := range listMailboxActivity(rounds) {
		reads := mailbox.readRounds
		for _, writeRound := range mailbox.writeRounds {
			next, _ := slices.BinarySearch(reads, writeRound+1)
			if next == len(reads) {
				break
			}
			if lag := reads[next] - writeRound; lag < len(frequencies) {
				frequencies[lag]++
			}
			reads = reads[next+1:]
		}
	}
	return frequencies
}

// intersectMailboxes is the analysis of the entry and the exit together, over the first roundCount
// rounds. The score is the expected number of mailboxes that one member writes and the other reads.
func intersectMailboxes(view *entryView, mailboxes map[[onion.AddressSize]byte]*mailboxActivity, roundCount int) scorer {
	presence, logOnlineCounts := view.buildPresence(), make([]float64, len(view.buckets))
	for member, row := range presence {
		logOnlineCounts[member] = math.Log(max(computeDotProduct(row[:roundCount], row), 1))
	}
	var writers, readers [][]float64
	for _, mailbox := range mailboxes {
		writers = append(writers, computePosterior(presence, logOnlineCounts, mailbox.writeRounds, nil, func(int) bool { return true }))
		readers = append(readers, computePosterior(presence, logOnlineCounts, mailbox.readRounds, mailbox.unreadRounds, func(member int) bool {
			return len(mailbox.writeRounds) == 0 || view.buckets[member] == int(mailbox.bucket)
		}))
	}
	return func(target int) []float64 {
		scores := make([]float64, len(presence))
		for index, writer := range writers {
			for member := range scores {
				scores[member] += writer[target]*readers[index][member] + writer[member]*readers[index][target]
			}
		}
		return scores
	}
}

// computePosterior returns each member's probability of having acted in activeRounds, if a member
// acts in uniformly chosen rounds of its online time.
func computePosterior(presence series, logOnlineCounts []float64, activeRounds, unreadRounds []int, isCandidate func(member int) bool) []float64 {
	posterior := make([]float64, len(presence))
	for member, row := range presence {
		if !isCandidate(member) {
			posterior[member] = -math.MaxFloat64
			continue
		}
		for _, roundIndex := range activeRounds {
			posterior[member] += float64(1-row[roundIndex])*absentLogLikelihood - logOnlineCounts[member]
		}
		for _, roundIndex := range unreadRounds {
			posterior[member] += float64(row[roundIndex]) * unreadLogLikelihood
		}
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

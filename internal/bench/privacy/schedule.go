package privacy

import (
	"math/rand/v2"
	"slices"
)

// pair holds two member indexes.
type pair [2]int

// group holds the member indexes of a group. An analysis is given the first, and must find the second.
type group [4]int

// interval is the range of round indexes from start to end-1. A round index counts recorded rounds.
type interval struct{ start, end int }

func (i interval) containsRound(roundIndex int) bool {
	return i.start <= roundIndex && roundIndex < i.end
}

func (i interval) limitLength(roundCount int) interval {
	return interval{i.start, min(i.end, i.start+roundCount)}
}

// schedule is the truth of an experiment. Members are exchangeable: no index says anything about a role.
type schedule struct {
	// pairs converse. The members of coordinatedPairs connect and disconnect at about the same times.
	pairs, coordinatedPairs []pair
	// groups post. Their members are in no conversing pair.
	groups []group
	// sessions holds each member's online periods.
	sessions [][]interval
}

func drawSchedule(random *rand.Rand, options Options) *schedule {
	plan, unpaired := new(schedule), random.Perm(options.MemberCount)
	for range options.MemberCount {
		plan.sessions = append(plan.sessions, drawSessions(random, options))
	}
	drawDelay := func() int { return random.IntN(options.SessionRounds/8 + 1) }
	for range options.PairCount {
		conversing, coordinated := pair(unpaired), pair(unpaired[2:])
		plan.pairs, plan.coordinatedPairs, unpaired = append(plan.pairs, conversing), append(plan.coordinatedPairs, coordinated), unpaired[4:]
		var delayed []interval
		var end int
		for _, session := range plan.sessions[coordinated[0]] {
			start := min(max(session.start+drawDelay(), end), options.RoundCount)
			end = min(max(session.end+drawDelay(), start), options.RoundCount)
			delayed = append(delayed, interval{start, end})
		}
		plan.sessions[coordinated[1]] = delayed
	}
	return plan
}

// drawGroups draws as many groups as there are pairs, if enough members are idle.
func (s *schedule) drawGroups(random *rand.Rand) {
	idle := slices.DeleteFunc(random.Perm(len(s.sessions)), func(member int) bool {
		return slices.ContainsFunc(s.pairs, func(conversing pair) bool { return slices.Contains(conversing[:], member) })
	})
	for ; len(s.groups) < len(s.pairs) && len(idle) >= len(group{}); idle = idle[len(group{}):] {
		s.groups = append(s.groups, group(idle))
	}
}

// drawSessions alternates online and offline periods of exponentially distributed length.
func drawSessions(random *rand.Rand, options Options) (sessions []interval) {
	for start, isOnline := 0, random.IntN(2) == 0; start < options.RoundCount; isOnline = !isOnline {
		end := min(start+1+int(random.ExpFloat64()*float64(options.SessionRounds)), options.RoundCount)
		if isOnline {
			sessions = append(sessions, interval{start, end})
		}
		start = end
	}
	return sessions
}

func (s *schedule) isOnline(member, roundIndex int) bool {
	return slices.ContainsFunc(s.sessions[member], func(session interval) bool { return session.containsRound(roundIndex) })
}

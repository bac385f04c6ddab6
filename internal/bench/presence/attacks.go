package presence

import (
	"fmt"
	"math/bits"
	"slices"

	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Nobody has measured how members behave, so these values are assumptions. The attacks know the windows.
const (
	// In a joint session, the partner opens within jointOpenWindow, and in jointCloseShare of them closes within jointCloseWindow.
	jointOpenWindow, jointCloseWindow, jointCloseShare = 60, 15, 0.8
	// attendanceShare of a group's members open within meetingWindow of a meeting's start.
	attendanceShare, meetingWindow = 0.6, 120
	// The top partner writes partnerWritesPerDay of a member's mailboxes. The exit suspects whoever opened within writeWindow before.
	partnerWritesPerDay, writeWindow = 3, 120
)

// An attack observes days until its table ranks a candidate that isLinked first.
type attack struct {
	Result
	table      coincidenceTable
	observeDay func(*day, *coincidenceTable)
	isLinked   func(index int, candidate int32) bool
}

func listAttacks(p *population, targetCount int) (attacks []*attack) {
	for _, sessionsPerDay := range []float64{3, 1, 0.3, 0} {
		attacks = append(attacks, p.newJointSessionAttack(targetCount, sessionsPerDay))
	}
	return append(attacks, p.newMeetingAttack(targetCount, attendanceShare), p.newMeetingAttack(targetCount, 0),
		p.newOverlapAttack(targetCount), p.newWriterAttack(targetCount, partnerWritesPerDay), p.newWriterAttack(targetCount, 0))
}

// drawDistinct returns count distinct numbers below limit.
func (p *population) drawDistinct(count, limit int) (numbers []int32) {
	for _, number := range p.random.Perm(limit)[:count] {
		numbers = append(numbers, int32(number))
	}
	return numbers
}

// newPartnerAttack returns an attack without observeDay, and the partner of each of its targets.
func (p *population) newPartnerAttack(targetCount int, result Result) (*attack, []int32) {
	members := p.drawDistinct(2*targetCount, len(p.phones))
	partners := members[targetCount:]
	return &attack{
		Result: result, table: newCoincidenceTable(p.random, members[:targetCount], len(p.phones)),
		isLinked: func(index int, candidate int32) bool { return candidate == partners[index] },
	}, partners
}

func countOpens(d *day, table *coincidenceTable, isCounted func(open) bool) {
	for member, opens := range d.byMember {
		for _, drawn := range opens {
			if isCounted(drawn) {
				table.eventCounts[member]++
			}
		}
	}
}

// newJointSessionAttack has the entry count the opens that start and end near those of a target.
func (p *population) newJointSessionAttack(targetCount int, sessionsPerDay float64) *attack {
	name := fmt.Sprintf("a partner, with %v joint sessions a day", sessionsPerDay)
	a, partners := p.newPartnerAttack(targetCount, Result{Operator: "entry", Name: name, IsControl: sessionsPerDay == 0})
	a.observeDay = func(d *day, table *coincidenceTable) {
		countOpens(d, table, func(open) bool { return true })
		table.updateRows(func(index int, row targetRow) {
			for _, own := range d.byMember[row.target] {
				compareOpen := func(other open) {
					if own.end-jointCloseWindow <= other.end && other.end <= own.end+jointCloseWindow {
						row.counts[other.member]++
					}
				}
				d.visitOpens(own.start-jointOpenWindow, own.start+jointOpenWindow, compareOpen)
				if row.random.Float64() < sessionsPerDay/workload.OpensPerDay {
					joint := open{member: partners[index], end: own.end + jointCloseWindow*(2*row.random.Float32()-1)}
					if row.random.Float64() >= jointCloseShare {
						joint.end = own.start + jointOpenWindow*row.random.Float32() + float32(p.usage.DrawOpenDuration(row.random).Seconds())
					}
					table.eventCounts[joint.member]++
					compareOpen(joint)
				}
			}
		})
	}
	return a
}

// newMeetingAttack has the entry count the opens after the start of each meeting, whose time it knows. A group meets once a day.
func (p *population) newMeetingAttack(targetCount int, share float64) *attack {
	attendees := p.drawDistinct(targetCount, len(p.phones))
	name := fmt.Sprintf("a given member of a group that meets daily at known times, with %.0f%% attendance", 100*share)
	return &attack{
		Result:   Result{Operator: "entry", Name: name, IsControl: share == 0},
		table:    newCoincidenceTable(p.random, slices.Repeat([]int32{noTarget}, targetCount), len(p.phones)),
		isLinked: func(index int, candidate int32) bool { return candidate == attendees[index] },
		observeDay: func(d *day, table *coincidenceTable) {
			countOpens(d, table, func(open) bool { return true })
			table.updateRows(func(index int, row targetRow) {
				start := row.random.Float32() * (daySeconds - meetingWindow)
				d.visitOpens(start, start+meetingWindow, func(other open) { row.counts[other.member]++ })
				if row.random.Float64() < share {
					row.counts[attendees[index]]++
					table.eventCounts[attendees[index]]++
				}
			})
		},
	}
}

// visitListedGroups visits the groups that the catch-up of drawn reads.
func (p *population) visitListedGroups(drawn open, visit func(group int32)) {
	for slot, group := range p.phones[drawn.member].groups {
		if drawn.listedGroups&(1<<slot) != 0 {
			visit(group)
		}
	}
}

// newOverlapAttack has the exit count the groups that are read in the same round as a target group.
// It assumes that the exit can follow a group from one day's mailbox to the next.
func (p *population) newOverlapAttack(targetCount int) *attack {
	targets, roundSeconds := p.drawDistinct(targetCount, len(p.groupMembers)), float32(directory.DefaultRoundInterval.Seconds())
	return &attack{
		Result: Result{Operator: "exit", Name: "a group that shares a member with a given group"},
		table:  newCoincidenceTable(p.random, targets, len(p.groupMembers)),
		isLinked: func(index int, candidate int32) bool {
			return slices.ContainsFunc(p.groupMembers[targets[index]], func(member int32) bool {
				return slices.Contains(p.phones[member].groups[:], candidate)
			})
		},
		observeDay: func(d *day, table *coincidenceTable) {
			for _, drawn := range d.sorted {
				p.visitListedGroups(drawn, func(group int32) { table.eventCounts[group]++ })
			}
			table.updateRows(func(_ int, row targetRow) {
				countRound := func(start float32) {
					start = float32(int(start/roundSeconds)) * roundSeconds
					d.visitOpens(start, start+roundSeconds, func(other open) { p.visitListedGroups(other, func(group int32) { row.counts[group]++ }) })
				}
				for _, member := range p.groupMembers[row.target] {
					for _, own := range d.byMember[member] {
						p.visitListedGroups(own, func(group int32) {
							if group == row.target {
								countRound(own.start)
							}
						})
					}
				}
			})
		},
	}
}

// isRecognizable reports whether the exit can tell whose open drawn is, by its set of groups.
func isRecognizable(drawn open) bool { return bits.OnesCount8(drawn.listedGroups) >= 2 }

// newWriterAttack has the exit count the recognizable opens before each write to a mailbox that a target's recognizable open reads.
// It assumes that the exit has already made a distinct pseudonym of each member's groups, and attributes each direct mailbox correctly.
func (p *population) newWriterAttack(targetCount int, writesPerDay float64) *attack {
	name := fmt.Sprintf("a pseudonym's partner, who writes %v of its mailboxes a day", writesPerDay)
	a, partners := p.newPartnerAttack(targetCount, Result{Operator: "exit", Name: name, IsControl: writesPerDay == 0})
	a.observeDay = func(d *day, table *coincidenceTable) {
		countOpens(d, table, isRecognizable)
		table.updateRows(func(index int, row targetRow) {
			writeTimes := drawTimes(row.random, p.usage.CountDirectBurstsPerDay()-writesPerDay)
			for _, writing := range d.byMember[partners[index]] {
				if row.random.Float64() < writesPerDay/workload.OpensPerDay {
					writeTimes = append(writeTimes, writing.start+row.random.Float32()*(writing.end-writing.start))
				}
			}
			own := d.byMember[row.target]
			for _, writtenAt := range writeTimes {
				readIndex := slices.IndexFunc(own, func(reading open) bool { return reading.end > writtenAt })
				if readIndex < 0 || !isRecognizable(own[readIndex]) {
					continue
				}
				d.visitOpens(writtenAt-writeWindow, writtenAt, func(other open) {
					if isRecognizable(other) {
						row.counts[other.member]++
					}
				})
			}
		})
	}
	return a
}

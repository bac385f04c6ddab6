package presence

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/bench/workload"
)

const (
	// Every time is in seconds from the start of its day.
	daySeconds = 86_400
	// Each member is in groupsPerMember groups of groupSize.
	groupsPerMember, groupSize = 5, 12
	// A group digest's span is on average spanFactor times the absence, and it lists an unwritten group with falseMatchShare.
	spanFactor, falseMatchShare = 1.2, 1.0 / 64
)

// open is one use of the app.
type open struct {
	member     int32
	start, end float32
	// listedGroups has a bit for each of the member's groups that the catch-up reads.
	listedGroups uint8
}

// day holds every member's opens that start in one day.
type day struct {
	byMember [][]open
	// sorted is ordered by the second of the start. firstIndexes has the first index for each second, and then the length.
	sorted       []open
	firstIndexes []int
}

// visitOpens visits the opens that start in [start, end).
func (d *day) visitOpens(start, end float32, visit func(open)) {
	findIndex := func(second float32) int { return d.firstIndexes[min(max(int(second), 0), daySeconds)] }
	for _, candidate := range d.sorted[findIndex(start):findIndex(end+1)] {
		if start <= candidate.start && candidate.start < end {
			visit(candidate)
		}
	}
}

type phone struct {
	random *rand.Rand
	// closedAt is the end of the last open, and nextOpenAt the start of the next.
	closedAt, nextOpenAt float64
	groups               [groupsPerMember]int32
}

type population struct {
	usage  workload.Phones
	random *rand.Rand
	phones []phone
	// burstRates holds each group's bursts of posts per second.
	burstRates   []float64
	groupMembers [][]int32
	today        day
}

func newPopulation(options Options) *population {
	p := &population{usage: workload.NewMeanPhones(), random: rand.New(rand.NewPCG(options.Seed, 0))}
	p.phones = make([]phone, options.MemberCount)
	for member := range p.phones {
		p.phones[member].random = rand.New(rand.NewPCG(p.random.Uint64(), p.random.Uint64()))
		p.phones[member].nextOpenAt = p.random.Float64() * daySeconds / workload.OpensPerDay
	}
	for slot := range groupsPerMember {
		for members := range slices.Chunk(p.random.Perm(options.MemberCount), groupSize) {
			var group []int32
			for _, member := range members {
				p.phones[member].groups[slot], group = int32(len(p.groupMembers)), append(group, int32(member))
			}
			p.groupMembers = append(p.groupMembers, group)
			p.burstRates = append(p.burstRates, p.usage.DrawGroupBurstsPerDay(p.random)/daySeconds)
		}
	}
	p.today = day{byMember: make([][]open, options.MemberCount), firstIndexes: make([]int, daySeconds+1)}
	return p
}

// drawDay returns the next day, which is valid until the next call.
func (p *population) drawDay() *day {
	d := &p.today
	parallel.RunLoop(len(p.phones), func(member int) { d.byMember[member] = p.appendOpens(d.byMember[member][:0], member) })
	clear(d.firstIndexes)
	for _, opens := range d.byMember {
		for _, drawn := range opens {
			d.firstIndexes[int(drawn.start)]++
		}
	}
	for second := range daySeconds {
		d.firstIndexes[second+1] += d.firstIndexes[second]
	}
	d.sorted = slices.Grow(d.sorted[:0], d.firstIndexes[daySeconds])[:d.firstIndexes[daySeconds]]
	for _, opens := range d.byMember { // A counting sort moves each second's index from its end to its start.
		for _, drawn := range opens {
			d.firstIndexes[int(drawn.start)]--
			d.sorted[d.firstIndexes[int(drawn.start)]] = drawn
		}
	}
	return d
}

func (p *population) appendOpens(opens []open, member int) []open {
	owner := &p.phones[member]
	for float32(owner.nextOpenAt) < daySeconds {
		start, span := max(owner.nextOpenAt, 0), spanFactor*(owner.nextOpenAt-owner.closedAt)
		owner.closedAt = start + p.usage.DrawOpenDuration(owner.random).Seconds()
		drawn := open{member: int32(member), start: float32(start), end: float32(owner.closedAt)}
		for slot, group := range owner.groups {
			if owner.random.Float64() >= math.Exp(-p.burstRates[group]*span)*(1-falseMatchShare) {
				drawn.listedGroups |= 1 << slot
			}
		}
		absence, _ := p.usage.DrawAbsence(owner.random)
		opens, owner.nextOpenAt = append(opens, drawn), owner.closedAt+absence.Seconds()
	}
	owner.closedAt, owner.nextOpenAt = owner.closedAt-daySeconds, owner.nextOpenAt-daySeconds
	return opens
}

// drawTimes returns the times of a day's events, of which there are meanCount on average.
func drawTimes(random *rand.Rand, meanCount float64) (times []float32) {
	for at := range workload.DrawArrivals(random, meanCount/daySeconds, 0, daySeconds*time.Second) {
		times = append(times, float32(at.Seconds()))
	}
	return times
}

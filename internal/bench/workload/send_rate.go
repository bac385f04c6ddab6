package workload

import (
	"cmp"
	"slices"
)

// divideRate divides totalRate in proportion to weights, without exceeding limits: what a member cannot
// send goes to the others. If the limits add up to less than totalRate, all members share the excess equally.
func divideRate(totalRate float64, weights, limits []float64) []float64 {
	order, remainingWeight := make([]int, len(weights)), 0.0
	for member, weight := range weights {
		order[member] = member
		remainingWeight += weight
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(limits[a]/weights[a], limits[b]/weights[b]) })
	rates := make([]float64, len(weights))
	for _, member := range order {
		rates[member] = min(limits[member], totalRate*weights[member]/max(remainingWeight, weights[member]))
		totalRate, remainingWeight = totalRate-rates[member], remainingWeight-weights[member]
	}
	for member := range rates {
		rates[member] += max(totalRate, 0) / float64(len(rates))
	}
	return rates
}

// assignSenders prepares a phase with directRate direct messages per second in this slice, and deliveryRate
// deliveries per second in the whole workload. A member's posts count toward Members.MaxSendRate.
func (p *planner) assignSenders(directRate, deliveryRate float64) {
	members := p.Workload.Members
	limits := slices.Repeat([]float64{members.MaxSendRate}, len(p.senderWeights))
	for index, group := range p.Groups {
		for _, member := range group[:p.posterCounts[index]] {
			limits[member] = max(limits[member]-deliveryRate*p.postShares[index]/float64(p.posterCounts[index]), 0)
		}
	}
	p.senders = Distribution[int]{}
	for member, rate := range divideRate(directRate, p.senderWeights, limits) {
		p.senders.AddValue(member, rate)
		p.contactLimits[member] = members.Contacts
		if relativeRate := rate / directRate * float64(len(limits)); relativeRate > 1 {
			p.contactLimits[member] = int(float64(members.Contacts)*relativeRate + 0.5)
		}
	}
}

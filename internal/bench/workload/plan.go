package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Slice is the part of a workload that one process runs. It holds every Count-th member, and its
// members write only to each other, so that processes need not communicate. No server can tell:
// shards, buckets and addresses are random.
type Slice struct {
	Index int `json:"index"`
	Count int `json:"count"`
}

// ComputeNumber returns the run-wide number, from 1, of this slice's element at index.
func (s Slice) ComputeNumber(index int) int { return index*s.Count + s.Index + 1 }

// CountShare returns how many of total elements belong to the slice.
func (s Slice) CountShare(total int) int { return (total + s.Count - 1 - s.Index) / s.Count }

// Presence says how a member is connected during the load.
type Presence string

// An offline member connects after the load, if it has anything to read.
const (
	PresenceForeground Presence = "foreground"
	PresenceBackground Presence = "background"
	PresenceOffline    Presence = "offline"
	PresencePhone      Presence = "phone"
	PresenceFlooding   Presence = "flooding"
)

// Send is one scheduled message. Members are given by their index in Plan.Members.
type Send struct {
	// At is measured from the start of the first phase, and is negative during the warm-up.
	At     time.Duration
	Sender int
	// Recipient is, for a group post, the reader who reports it if IsReported.
	Recipient int
	// Group is an index in Plan.Groups, or NoGroup.
	Group      int
	Size       int
	IsReported bool
	// IsPhotoDownloaded means that the recipients fetch the whole photo, and not only its preview.
	HasPhoto, IsPhotoDownloaded bool
	// EditCount, HasResponses and IsPoll are drawn from Modifications.
	EditCount            int
	HasResponses, IsPoll bool
}

// NoGroup is the Group of a direct message.
const NoGroup = -1

// Plan is one slice's share of a workload.
type Plan struct {
	Workload *Workload
	Slice    Slice
	// Members lists the foreground members first, then those in the background, those offline, and the phones.
	Members []Presence
	// Contacts lists once each pair of members with a direct message between them.
	Contacts [][2]int
	// Groups lists each group's members, its admin first.
	Groups [][]int
	// Sends and Actions are ascending by time.
	Sends   []Send
	Actions []Action
	// Opens holds each phone's opens, ascending by time.
	Opens map[int][]Open
}

// ListRecipients returns the members who must read send.
func (p *Plan) ListRecipients(send Send) []int {
	if send.Group == NoGroup {
		return []int{send.Recipient}
	}
	return slices.DeleteFunc(slices.Clone(p.Groups[send.Group]), func(member int) bool { return member == send.Sender })
}

// planner holds the distributions from which a Plan is drawn.
type planner struct {
	*Plan
	random                                        *rand.Rand
	senders, onlineMembers, offlineMembers, sizes Distribution[int]
	// senderShare is this slice's share of all direct messages.
	senderShare   float64
	senderWeights []float64
	// postShares holds each group's posts per delivery of the whole workload.
	postShares []float64
	// posterCounts holds the number of each group's first members who post.
	posterCounts  []int
	contactLimits []int
	// recipients holds each sender's online and offline contacts.
	recipients [][2][]int
	isContact  map[[2]int]bool
	openCount  int
}

// BuildPlan expands one slice of the workload.
func (w *Workload) BuildPlan(slice Slice) (*Plan, error) {
	if slice.Index < 0 || slice.Index >= slice.Count {
		return nil, fmt.Errorf("slice index is %d, expected 0 to %d", slice.Index, slice.Count-1)
	}
	p := &planner{Plan: &Plan{Workload: w, Slice: slice}, random: w.NewRandom("plan", slice.Index), isContact: map[[2]int]bool{}}
	p.addMembers()
	if len(p.senderWeights) < 2 {
		return nil, fmt.Errorf("slice %d has %d foreground members, expected at least 2", slice.Index, len(p.senderWeights))
	}
	if w.Members.OfflineRecipientShare > 0 && len(p.offlineMembers.values) == 0 {
		return nil, fmt.Errorf("members.offline_recipient_share is set, but slice %d has no offline member: lower members.online_share", slice.Index)
	}
	for _, size := range w.Sizes {
		p.sizes.AddValue(size.Bytes, size.Weight)
	}
	if err := cmp.Or(p.addGroups("groups", w.Groups), p.addGroups("meetings", w.Meetings)); err != nil {
		return nil, err
	}
	if slice.Index == 0 && w.Inbox.Senders >= len(p.senderWeights) {
		return nil, fmt.Errorf("slice 0 has %d foreground members, expected more than inbox.senders", len(p.senderWeights))
	}
	start, end := -time.Duration(w.Warmup), time.Duration(0)
	for _, phase := range w.Phases {
		end += time.Duration(phase.Duration)
		directRate := phase.Rate * (1 - w.sumDeliveryShares()) * p.senderShare
		p.assignSenders(directRate, phase.Rate)
		for at := range DrawArrivals(p.random, directRate, start, end) {
			p.addDirectMessage(at)
		}
		for group, postShare := range p.postShares {
			for at := range DrawArrivals(p.random, phase.Rate*postShare, start, end) {
				p.addPost(at, group)
			}
		}
		if slice.Index == 0 {
			for at := range DrawArrivals(p.random, phase.Rate*w.Inbox.DeliveryShare, start, end) {
				p.addContactSend(at, 1+p.random.IntN(w.Inbox.Senders), 0)
			}
		}
		p.addSimultaneousPosts(max(start, 0), phase.SimultaneousPosts)
		start = end
	}
	if err := p.addPhones(); err != nil {
		return nil, err
	}
	slices.SortFunc(p.Sends, func(a, b Send) int { return cmp.Compare(a.At, b.At) })
	if err := p.addActions(); err != nil {
		return nil, err
	}
	p.addModifications()
	return p.Plan, nil
}

// addMembers ranks the members of all slices, so that the skew does not depend on the slice count.
func (p *planner) addMembers() {
	members := p.Workload.Members
	onlineCount := int(math.Round(float64(members.Count) * members.OnlineShare))
	foregroundCount := int(math.Round(float64(onlineCount) * (1 - members.BackgroundShare)))
	senderWeights, totalSenderWeight := drawZipfWeights(p.Workload.NewRandom("senders", 0), foregroundCount, members.SenderSkew)
	onlineWeights, _ := drawZipfWeights(p.Workload.NewRandom("online recipients", 0), foregroundCount, members.RecipientSkew)
	offlineWeights, _ := drawZipfWeights(p.Workload.NewRandom("offline recipients", 0), members.Count-onlineCount, members.RecipientSkew)
	for member := range p.Slice.CountShare(members.Count) {
		switch global := p.Slice.ComputeNumber(member) - 1; {
		case global < foregroundCount:
			p.Members = append(p.Members, PresenceForeground)
			p.senderWeights = append(p.senderWeights, senderWeights[global])
			p.senderShare += senderWeights[global] / totalSenderWeight
			p.onlineMembers.AddValue(member, onlineWeights[global])
		case global < onlineCount:
			p.Members = append(p.Members, PresenceBackground)
		default:
			p.Members = append(p.Members, PresenceOffline)
			p.offlineMembers.AddValue(member, offlineWeights[global-onlineCount])
		}
	}
	p.contactLimits, p.recipients = make([]int, len(p.senderWeights)), make([][2][]int, len(p.senderWeights))
}

func (p *planner) addGroups(key string, groups Groups) error {
	foregroundCount := len(p.senderWeights)
	for range p.Slice.CountShare(groups.Count) {
		if foregroundCount < groups.Size {
			return fmt.Errorf("slice %d has %d foreground members, expected at least %s.size", p.Slice.Index, foregroundCount, key)
		}
		p.Groups = append(p.Groups, slices.Clone(p.random.Perm(foregroundCount)[:groups.Size]))
		p.posterCounts = append(p.posterCounts, cmp.Or(groups.Posters, groups.Size))
		p.postShares = append(p.postShares, groups.DeliveryShare/float64(groups.Count*(groups.Size-1)))
	}
	return nil
}

func (p *planner) addDirectMessage(at time.Duration) {
	sender := p.senders.DrawValue(p.random)
	candidates, contacts := &p.onlineMembers, &p.recipients[sender][0]
	if p.random.Float64() < p.Workload.Members.OfflineRecipientShare {
		candidates, contacts = &p.offlineMembers, &p.recipients[sender][1]
	}
	// A contact is drawn at its first use, so that set-up creates no unused one.
	index := min(p.random.IntN(p.contactLimits[sender]), len(*contacts))
	for index == len(*contacts) {
		if recipient := candidates.DrawValue(p.random); recipient != sender {
			*contacts = append(*contacts, recipient)
		}
	}
	p.addContactSend(at, sender, (*contacts)[index])
}

func (p *planner) addContactSend(at time.Duration, sender, recipient int) {
	if pair := [2]int{min(sender, recipient), max(sender, recipient)}; !p.isContact[pair] {
		p.isContact[pair], p.Contacts = true, append(p.Contacts, [2]int{sender, recipient})
	}
	p.addSend(Send{At: at, Sender: sender, Recipient: recipient, Group: NoGroup})
}

func (p *planner) addPost(at time.Duration, group int) {
	members := p.Groups[group]
	index := p.random.IntN(p.posterCounts[group])
	p.addSend(Send{At: at, Sender: members[index], Recipient: members[(index+1)%len(members)], Group: group})
}

func (p *planner) addSimultaneousPosts(at time.Duration, postCount int) {
	for group, members := range p.Groups {
		for index, sender := range members[:min(postCount, len(members))] {
			p.addSend(Send{At: at, Sender: sender, Recipient: members[(index+1)%len(members)], Group: group})
		}
	}
}

func (p *planner) addSend(send Send) {
	send.Size, send.IsReported = p.sizes.DrawValue(p.random), p.random.Float64() < p.Workload.Reports.Share
	p.Sends = append(p.Sends, send)
}

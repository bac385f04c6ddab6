package client

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

var accountSeedCount = flag.Uint64("account-seeds", 12, "number of schedules in TestRestoredAccountEqualsTheLostOne")

// describeAccount returns what the member sees of everything that the registers hold.
func (m *member) describeAccount() string {
	lines := []string{m.GetProfile().Name}
	for _, c := range testutil.RequireValue(m.ListConversations()) {
		var texts []string
		for _, message := range testutil.RequireValue(m.ListMessages(c.ID, Page{})) {
			if message.State == MessageDelivered && c.State != ConversationPending { // Only a contact who has accepted returns texts.
				texts = append(texts, message.Text)
			}
		}
		slices.Sort(texts)
		lines = append(lines, fmt.Sprintf("chat %s %s %q verified=%t timer=%d %q", c.ID, c.State, c.Name, c.IsVerified, c.OwnTimerSeconds, texts))
	}
	for _, member := range testutil.RequireValue(m.ListBlocked()) {
		lines = append(lines, "blocked "+member)
	}
	for _, link := range testutil.RequireValue(m.ListLinks()) {
		lines = append(lines, "link "+link.ID)
	}
	for _, request := range testutil.RequireValue(m.ListRequests()) {
		lines = append(lines, "request "+request.ID)
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

// accountSchedule applies random actions to owner. An action that the state refuses has no effect.
type accountSchedule struct {
	*simulation
	random     *rand.Rand
	owner      *member
	peers      []*member
	groupLinks []Link
	steps      []string
}

func (a *accountSchedule) applyAction() {
	peerIndex, id, flag := a.random.IntN(len(a.peers)), "", a.random.IntN(2) == 0
	owner, peer, text := a.owner, a.peers[peerIndex], fmt.Sprint("text ", len(a.steps))
	if chats := testutil.RequireValue(owner.ListConversations()); len(chats) > 0 {
		id = chats[a.random.IntN(len(chats))].ID
	}
	nickname := []string{"", "steward", "lawyer"}[a.random.IntN(3)]
	actions := []struct {
		name  string
		apply func() error
	}{
		{"rename", func() error { return owner.SetDisplayName(text) }},
		{"set nickname", func() error { return owner.SetLocalName(id, nickname) }},
		{"verify", func() error { return owner.SetVerified(id, flag) }},
		{"set timer", func() error { return owner.SetTimer(id, time.Duration(peerIndex)*MaxTimer) }},
		{"block", func() error { return owner.SetBlocked(peer.GetProfile().Member, flag && a.random.IntN(2) == 0) }},
		{"add", func() error { return getError(owner.AddContact(peer.createContactLink().Code, nickname, "")) }},
		{"be asked", func() error { return getError(peer.AddContact(owner.createContactLink().Code, "", "")) }},
		{"join", func() error { return getError(owner.JoinGroup(a.groupLinks[peerIndex].Code, nickname, "")) }},
		{"leave", func() error { return owner.LeaveGroup(id) }},
		{"delete chat", func() error { return owner.DeleteConversation(id) }},
		{"send", func() error { return getError(owner.Send(id, text)) }},
		{"receive", func() error {
			for _, m := range a.peers {
				_, _ = m.Send(id, text+m.GetProfile().Name)
			}
			return nil
		}},
		{"delete text", func() error {
			messages, err := owner.ListMessages(id, Page{})
			if len(messages) > 0 {
				err = owner.DeleteMessage(messages[a.random.IntN(len(messages))].ID)
			}
			return err
		}},
		{"revoke", func() (err error) {
			if links := testutil.RequireValue(owner.ListLinks()); len(links) > 0 {
				err = owner.RevokeLink(links[0].ID)
			}
			return err
		}},
		{"answer", func() error {
			requests, err := owner.ListRequests()
			switch {
			case len(requests) == 0:
				return err
			case flag:
				return owner.DeclineRequest(requests[0].ID)
			}
			return getError(owner.AcceptRequest(requests[0].ID, nickname))
		}},
		{"skip 11 hours", func() error { a.skipTime(11 * time.Hour); a.runRounds(4); return nil }},
		{"be removed", func() error {
			return peer.RemoveGroupMember(a.groupLinks[peerIndex].GroupID, owner.GetProfile().Member)
		}},
		{"be accepted", func() error { a.acceptRequests(peer); return nil }},
	}
	action := actions[a.random.IntN(len(actions))]
	if action.apply() == nil {
		a.steps = append(a.steps,
			fmt.Sprintf("round %d: %s (%s, chat %s, %t, %q)", a.round, action.name, peer.env.Profile.Name, id, flag, nickname))
	}
	if a.random.IntN(4) > 0 { // Otherwise the next action and a backup precede its effects.
		a.runUntilIdle()
	}
}

func TestRestoredAccountEqualsTheLostOne(t *testing.T) {
	for seed := range *accountSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSimulation(t)
			a := &accountSchedule{simulation: s, random: rand.New(rand.NewPCG(seed, 0)), owner: s.addMember("Owner")}
			a.peers = []*member{s.addMember("Alice"), s.addMember("Carol")}
			for _, peer := range a.peers {
				a.groupLinks = append(a.groupLinks, testutil.RequireValue(peer.CreateLink(LinkOptions{GroupID: s.createGroup(peer)})))
			}
			backups := [][]backupItem{a.owner.takeBackup()}
			s.connectContacts(a.peers[0], a.owner)
			for range 2 {
				for range 25 {
					a.applyAction()
					backups = append(backups, a.owner.takeBackup())
				}
				s.runUntilIdle()
				s.runRounds(10)
				index, expected := a.random.IntN(len(backups)), a.owner.describeAccount()
				a.steps = append(a.steps, fmt.Sprint("restore backup ", index))
				if a.owner.isOffline = true; a.random.IntN(3) == 0 {
					a.steps = append(a.steps, "as copied files")
					a.owner = s.openFileCopy(backups[index])
					a.owner.env.Connection.Status.SyncRound = s.round
				} else {
					a.owner = s.restoreItems(backups[index])
					testutil.PanicOnError(a.owner.ConfirmRestore())
				}
				s.runRounds(2)
				s.runUntilIdle()
				s.runRounds(80)
				if actual := a.owner.describeAccount(); actual != expected {
					t.Fatalf("after\n%s\nthe account is\n%s\nexpected\n%s", strings.Join(a.steps, "\n"), actual, expected)
				}
			}
		})
	}
}

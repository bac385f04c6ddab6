package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
)

// actionRun is one action in progress. It has the exclusive use of member and peer among the actions.
type actionRun struct {
	*Generator
	workload.Action
	member, peer   *member
	conversationID string
}

// generateActions returns when every action has been undone, or has failed.
func (g *Generator) generateActions(ctx context.Context, start time.Time) error {
	end := start.Add(g.Plan.Workload.SumDurations())
	actionContext, cancel := context.WithDeadline(ctx, end.Add(time.Duration(g.Plan.Workload.DrainTimeout)))
	defer cancel()
	var running sync.WaitGroup
	defer running.Wait()
	for _, action := range g.Plan.Actions {
		if err := notify.Sleep(ctx, time.Until(start.Add(action.At))); err != nil {
			return err
		}
		run := &actionRun{g, action, g.members[action.Member], g.members[action.Peer], g.findConversationID(action.Group, action.Member, action.Peer)}
		running.Go(func() {
			for _, index := range []int{min(action.Member, action.Peer), max(action.Member, action.Peer)} {
				g.members[index].actionMutex.Lock()
				defer g.members[index].actionMutex.Unlock()
			}
			if time.Now().Before(end) {
				run.member.recordError(string(action.Kind), run.runSteps(actionContext))
			}
		})
	}
	return nil
}

// runSteps starts with Sync, so that no message that was delivered before the action can be affected by it.
func (r *actionRun) runSteps(ctx context.Context) error {
	apply, undo := r.selectSteps()
	// A round before and after each step keeps its boundary unambiguous.
	waitForRounds := func(ctx context.Context) error { return notify.Sleep(ctx, 2*r.Network.RoundInterval) }
	recordStage := func(stage string) func(context.Context) error {
		return func(context.Context) error {
			event := history.Event{Type: history.TypeAction, Kind: string(r.Kind), State: stage, Peer: r.peer.number}
			if r.Group != workload.NoGroup {
				event.Group = r.Plan.Slice.ComputeNumber(r.Group)
			}
			r.member.recordEvent(event)
			return nil
		}
	}
	waitForDuration := func(ctx context.Context) error {
		return notify.Sleep(ctx, time.Duration(r.Plan.Workload.Actions.Duration))
	}
	for _, step := range []func(context.Context) error{
		recordStage(history.StageStarted), r.member.syncClient, apply, waitForRounds, recordStage(history.StageApplied),
		waitForDuration, recordStage(history.StageUndoing), waitForRounds, undo, recordStage(history.StageFinished),
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *actionRun) selectSteps() (apply, undo func(context.Context) error) {
	switch r.Kind {
	case workload.ActionBlock:
		setBlocked := func(isBlocked bool) func(context.Context) error {
			return func(context.Context) error {
				return r.member.callClient(func(c *client.Client) error { return c.SetBlocked(r.peer.fingerprint, isBlocked) })
			}
		}
		return setBlocked(true), setBlocked(false)
	case workload.ActionDeleteChat:
		return r.deleteChat, r.reopenChat
	case workload.ActionLeave, workload.ActionRemove:
		return r.exitGroup, r.rejoinGroup
	case workload.ActionRestoreBackup:
		return r.selectBackupSteps()
	default:
		return r.selectFileCopySteps()
	}
}

func (r *actionRun) deleteChat(ctx context.Context) error {
	return r.member.runWithEmptyOutbox(ctx, func() error { return r.member.client.DeleteConversation(r.conversationID) })
}

// reopenChat accepts the request that the contact's messages have made, or else adds the contact again.
func (r *actionRun) reopenChat(context.Context) error {
	if isAccepted, err := r.acceptRequest(r.member, r.peer); isAccepted || err != nil {
		return err
	}
	code, err := r.createLink("")
	if err != nil {
		return err
	}
	return r.member.callClient(func(c *client.Client) error {
		_, err := c.AddContact(code, "", "")
		return err
	})
}

func (r *actionRun) createLink(groupID string) (code string, err error) {
	err = r.peer.callClient(func(c *client.Client) error {
		link, err := c.CreateLink(client.LinkOptions{GroupID: groupID, IsSingleUse: true})
		code = link.Code
		return err
	})
	return code, err
}

func (r *actionRun) acceptRequest(owner, requester *member) (isAccepted bool, err error) {
	err = owner.callClient(func(c *client.Client) error {
		requests, err := c.ListRequests()
		for _, request := range requests {
			if request.ConversationID == r.conversationID && request.Member == requester.fingerprint {
				_, err = c.AcceptRequest(request.ID, "")
				isAccepted = true
				break
			}
		}
		return err
	})
	return isAccepted, err
}

// exitGroup returns once every member has read the change that takes the member out.
func (r *actionRun) exitGroup(ctx context.Context) (err error) {
	if r.Kind == workload.ActionLeave {
		err = r.member.callClient(func(c *client.Client) error { return c.LeaveGroup(r.conversationID) })
	} else {
		err = r.peer.callClient(func(c *client.Client) error { return c.RemoveGroupMember(r.conversationID, r.member.fingerprint) })
	}
	if err != nil {
		return err
	}
	if err := r.waitUntil(ctx, "the admin's roster lacks the member", func() (isAbsent bool, err error) {
		err = r.peer.callClient(func(c *client.Client) error {
			roster, err := c.ListGroupMembers(r.conversationID)
			isAbsent = !slices.ContainsFunc(roster, func(entry client.GroupMember) bool { return entry.Member == r.member.fingerprint })
			return err
		})
		return isAbsent, err
	}); err != nil {
		return err
	}
	return r.syncGroup(ctx)
}

// rejoinGroup returns once every member has read the change that admits the member.
func (r *actionRun) rejoinGroup(ctx context.Context) error {
	code, err := r.createLink(r.conversationID)
	if err == nil {
		err = r.member.callClient(func(c *client.Client) error {
			_, err := c.JoinGroup(code, "", "")
			return err
		})
	}
	if err == nil {
		err = r.waitUntil(ctx, "the admin has the request to join", func() (bool, error) { return r.acceptRequest(r.peer, r.member) })
	}
	if err == nil {
		err = r.waitUntil(ctx, "the member is in the group", func() (isActive bool, err error) {
			err = r.member.callClient(func(c *client.Client) error {
				conversation, err := c.FindConversation(r.conversationID)
				isActive = conversation.State == client.ConversationActive
				return err
			})
			return isActive, err
		})
	}
	if err != nil {
		return err
	}
	return r.syncGroup(ctx)
}

func (r *actionRun) syncGroup(ctx context.Context) error {
	var members []*member
	for _, index := range r.Plan.Groups[r.Group] {
		members = append(members, r.members[index])
	}
	return syncMembers(ctx, members)
}

func (r *actionRun) waitUntil(ctx context.Context, description string, condition func() (bool, error)) error {
	for {
		if isTrue, err := condition(); isTrue || err != nil {
			return err
		}
		if err := notify.Sleep(ctx, r.Network.RoundInterval); err != nil {
			return fmt.Errorf("wait until %s: %w", description, err)
		}
	}
}

func (r *actionRun) selectBackupSteps() (writeBackup, restoreBackup func(context.Context) error) {
	var backup bytes.Buffer
	m := r.member
	writeBackup = func(ctx context.Context) error {
		return m.runWithEmptyOutbox(ctx, func() error { return m.client.WriteBackup(&backup, profilePassphrase) })
	}
	restoreBackup = func(ctx context.Context) error {
		return m.runWithEmptyOutbox(ctx, func() error {
			return m.replaceClient((*client.Client).Close, func(options client.Options) (*client.Client, error) {
				if err := os.RemoveAll(options.Directory); err != nil {
					return nil, err
				}
				restored, err := client.Restore(options, &backup, profilePassphrase)
				if err != nil {
					return nil, err
				}
				return restored, restored.ConfirmRestore()
			})
		})
	}
	return writeBackup, restoreBackup
}

func (r *actionRun) selectFileCopySteps() (copyFiles, restoreFiles func(context.Context) error) {
	m := r.member
	profilePath, copyPath := m.options.Directory, m.options.Directory+".copy"
	changeFiles := func(change func() error) func(context.Context) error {
		return func(ctx context.Context) error {
			return m.runWithEmptyOutbox(ctx, func() error {
				return m.replaceClient((*client.Client).Close, func(options client.Options) (*client.Client, error) {
					if err := change(); err != nil {
						return nil, err
					}
					return client.Open(options)
				})
			})
		}
	}
	r.profileDirectories.Store(copyPath, nil)
	return changeFiles(func() error { return os.CopyFS(copyPath, os.DirFS(profilePath)) }),
		changeFiles(func() error { return errors.Join(os.RemoveAll(profilePath), os.Rename(copyPath, profilePath)) })
}

// runWithEmptyOutbox delays the member's new messages until change, which may use m.client, has returned.
func (m *member) runWithEmptyOutbox(ctx context.Context, change func() error) error {
	m.clientMutex.Lock()
	defer m.clientMutex.Unlock()
	if err := m.client.Flush(ctx); err != nil {
		return fmt.Errorf("flush the outbox: %w", err)
	}
	return change()
}

package client_test

import (
	"context"
	"fmt"

	"hushmarket.example/hush/client"
)

func requireValue[T any](value T, err error) T {
	requireNoError(err)
	return value
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

// Two members become contacts. One sends a message, and the other reads and reports it.
func Example() {
	inviteCode, stopNetwork := startExampleNetwork()
	defer stopNetwork()
	ctx := context.Background()

	// Set Options.Directory and Options.Passphrase to keep a profile on disk.
	alice := requireValue(client.Join(ctx, client.Options{}, inviteCode, "Alice"))
	defer alice.Close()
	go func() { _ = alice.Run(ctx) }()
	bob := requireValue(client.Join(ctx, client.Options{}, inviteCode, "Bob"))
	defer bob.Close()
	go func() { _ = bob.Run(ctx) }()

	link := requireValue(alice.CreateLink(client.LinkOptions{IsSingleUse: true}))
	conversation := requireValue(bob.AddContact(link.Code, "alice", ""))
	requireValue(bob.Send(conversation.ID, "Drop the complaint, or else."))
	requireNoError(bob.Flush(ctx))

	requireNoError(alice.Sync(ctx))
	requireValue(alice.AcceptRequest(requireValue(alice.ListRequests())[0].ID, ""))
	requireNoError(alice.Sync(ctx))
	message := requireValue(alice.ListMessages(conversation.ID, client.Page{}))[0]
	fmt.Printf("%s: %s\n", message.SenderName, message.Text)

	report := requireValue(alice.SubmitReport(message.ID, client.CategoryThreat))
	fmt.Println(requireValue(alice.WaitVerdict(ctx, report.ID)).Verdict)
	// Output:
	// Bob: Drop the complaint, or else.
	// verified
}

// An admin approves a member, who then waits for a post.
func Example_group() {
	inviteCode, stopNetwork := startExampleNetwork()
	defer stopNetwork()
	ctx := context.Background()
	admin := requireValue(client.Join(ctx, client.Options{}, inviteCode, "Alice"))
	defer admin.Close()
	go func() { _ = admin.Run(ctx) }()
	tenant := requireValue(client.Join(ctx, client.Options{}, inviteCode, "Bob"))
	defer tenant.Close()
	go func() { _ = tenant.Run(ctx) }()
	events, unsubscribe := tenant.Subscribe(1024)
	defer unsubscribe()

	group := requireValue(admin.CreateGroup("Building 7"))
	link := requireValue(admin.CreateLink(client.LinkOptions{GroupID: group.ID}))
	requireValue(tenant.JoinGroup(link.Code, "", "I live in 4B"))
	requireNoError(tenant.Flush(ctx))

	requireNoError(admin.Sync(ctx))
	requireValue(admin.AcceptRequest(requireValue(admin.ListRequests())[0].ID, ""))
	requireValue(admin.Send(group.ID, "We meet at six."))

	for event := range events {
		if event.Kind == client.EventMessageReceived {
			fmt.Printf("%s: %s\n", requireValue(tenant.FindConversation(event.ConversationID)).DisplayName, event.Message.Text)
			break
		}
	}
	// Output: Building 7: We meet at six.
}

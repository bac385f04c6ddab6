package browsertest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/memberapi"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

func skipTime(t *testing.T, cluster *nodetest.Cluster, offset time.Duration) {
	cluster.SetClockOffset(offset)
	for _, name := range cluster.ListNodes(directory.Entry) {
		testutil.PanicOnError(cluster.GetNode(name).Clock.WaitUntil(t.Context(), time.Now().Add(offset)))
	}
}

// createGroupByLink returns the group Building, with all its members offline. Unlike harness.IntroduceGroup, it uses the network.
func createGroupByLink(t *testing.T, admin *client.Client, joiners ...*client.Client) (groupID string) {
	groupID = testutil.RequireValue(admin.CreateGroup("Building")).ID
	link := testutil.RequireValue(admin.CreateLink(client.LinkOptions{GroupID: groupID})).Code
	for _, joiner := range joiners {
		testutil.RequireValue(joiner.JoinGroup(link, "", ""))
		runDuring(t, joiner, joiner.Flush)
	}
	runDuring(t, admin, admin.Sync)
	for _, request := range testutil.RequireValue(admin.ListRequests()) {
		testutil.RequireValue(admin.AcceptRequest(request.ID, ""))
	}
	runDuring(t, admin, admin.Flush)
	for _, joiner := range joiners {
		runDuring(t, joiner, joiner.Sync)
	}
	return groupID
}

func TestLateMessageShowsItsReportDeadline(t *testing.T) {
	cluster, console := startNetwork(t)
	steward, traveler := joinMember(t, console, "Steward"), joinMember(t, console, "Traveler")
	conversationID := testutil.RequireValue(harness.Introduce(steward, traveler))
	testutil.PanicOnError(traveler.SetLocalName(conversationID, "Steward"))
	runMember(t, func() *client.Client { return steward })
	late := testutil.RequireValue(steward.WaitMessage(t.Context(), testutil.RequireValue(steward.Send(conversationID, "Late")).ID))
	skipTime(t, cluster, 3*24*time.Hour)
	testutil.RequireValue(steward.Send(conversationID, "Prompt"))
	page := openMemberTab(t, t.TempDir(), traveler)
	page.openChat("Steward")
	page.waitUntil("hasText('.message-text', 'Late') && hasText('.message-text', 'Prompt')")
	deadline := testutil.RequireValue(traveler.GetMessage(late.ID)).ReportableUntil.Format("January 2, 2006")
	page.waitForText("[data-message='"+late.ID+"'] .metadata", "You can report it until "+deadline)
	page.waitUntil("!hasText('.message:last-child', 'report it until')")
}

func TestReturningMemberPostsAnyway(t *testing.T) {
	cluster, console := startNetwork(t)
	steward, traveler := joinMember(t, console, "Steward"), joinMember(t, console, "Traveler")
	groupID := createGroupByLink(t, steward, traveler)
	bystander := joinMember(t, console, "Bystander") // Later, moderation's clock could jump between issuing and checking its invite.
	skipTime(t, cluster, 33*24*time.Hour)
	// The entry replays its last 16 rounds. Just after a jump of the clock, those would include the traveler's last visit.
	runMember(t, func() *client.Client { return bystander })
	for range 20 {
		testutil.PanicOnError(bystander.Sync(t.Context()))
	}
	page := openMemberTab(t, t.TempDir(), traveler)
	page.waitForText(".banners", "You were away for more than 30 days")
	page.openChat("Building")
	page.sendMessage("I am back")
	page.waitUntil("hasText('.banners', 'wait until an admin is online') && hasText('.message .metadata', 'Queued')")
	page.clickControls("Post anyway")
	page.waitUntil("hasText('dialog', 'Building') && hasText('dialog', 'may then read your posts')")
	page.submitDialog("Cancel")
	if state := testutil.RequireValue(traveler.ListMessages(groupID, client.Page{}))[0].State; state != client.MessageQueued {
		t.Errorf("the post is %s before the confirmation, expected %s", state, client.MessageQueued)
	}
	page.clickControls("Post anyway")
	page.submitDialog("Post anyway")
	page.waitUntil("hasText('.message .metadata', 'Delivered') && !hasText('.banners', 'wait until an admin is online')")
}

// addField inserts field before each occurrence of anchor in the results of api.
func addField(api http.Handler, anchor, field string) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost {
			api.ServeHTTP(writer, request)
			return
		}
		response := httptest.NewRecorder()
		api.ServeHTTP(response, request)
		writer.Header().Set("Content-Type", response.Header().Get("Content-Type"))
		writer.WriteHeader(response.Code)
		_, _ = writer.Write(bytes.ReplaceAll(response.Body.Bytes(), []byte(anchor), []byte(field+","+anchor)))
	})
}

// openPatchedGroup opens a group with the posts Before and After, through addField.
func openPatchedGroup(t *testing.T, anchor, field string) (*tab, *client.Client) {
	_, console := startNetwork(t)
	steward, tenant := joinMember(t, console, "Steward"), joinMember(t, console, "Tenant")
	groupID := testutil.RequireValue(harness.IntroduceGroup("Building", steward, []*client.Client{tenant}))
	for _, member := range []*client.Client{steward, tenant} {
		runMember(t, func() *client.Client { return member })
	}
	for _, text := range []string{"Before", "After"} {
		testutil.RequireValue(tenant.Send(groupID, text))
	}
	page := openTab(t, webui.MemberPage, addField(memberapi.New(t.TempDir(), steward), anchor, field))
	page.openChat("Building")
	page.waitUntil("document.querySelectorAll('.message').length === 2")
	return page, steward
}

// Only servers that lose a removal cause the flag. The client's simulation checks when it is set.
func TestPostAfterARemovalIsLabelled(t *testing.T) {
	page, _ := openPatchedGroup(t, `"text":"After"`, `"is_after_removal":true`)
	page.waitUntil(`[...document.querySelectorAll('.message')].map((row) => row.textContent.includes('Posted after being removed')).join()
		=== 'false,true'`)
	page.checkScreen("after-removal")
}

func TestChatSaysThatOlderPostsAreBeingRead(t *testing.T) {
	page, steward := openPatchedGroup(t, `"route_key"`, `"is_behind":true`)
	page.waitForText("main .banner", "Still reading older messages")
	page.checkPhoneScreen("behind")
	page.clickControls("Speed up")
	page.waitForText("dialog", "Speeding up tells")
	if steward.GetStatus().IsBoosted {
		t.Error("the client is boosted before the member has confirmed")
	}
	page.submitDialog("Speed up")
	nodetest.WaitUntil(t, "the client is boosted", func() bool { return steward.GetStatus().IsBoosted })
}

func TestOnlyConfusableNamesHaveAnID(t *testing.T) {
	const original = "María Lima"
	_, console := startNetwork(t)
	reader, silent, author := joinMember(t, console, "Reader"), joinMember(t, console, original), joinMember(t, console, "Author")
	groupID := createGroupByLink(t, reader, silent, author)
	for _, member := range []*client.Client{silent, author} {
		runMember(t, func() *client.Client { return member })
	}
	page := openMemberTab(t, t.TempDir(), reader)
	page.openChat("Building")
	testutil.RequireValue(author.Send(groupID, "Before"))
	page.waitUntil("hasText('.message', 'Before') && !document.querySelector('.short-id')")
	testutil.PanicOnError(author.SetDisplayName("Maria Lirna"))
	testutil.RequireValue(author.Send(groupID, "After"))
	page.waitUntil("hasText('.message:last-child', 'After') && hasText('.message:last-child .author', %q)", author.GetProfile().Member[:16])

	for name, expected := range map[string]bool{
		"maria  lima.": true, "Mаríа Limа": true, "Ｍaría 𝐋ima": true, "María L1ma": true,
		"María\u200b Lima": true, "МАRÍА LIМА": true,
		"ᎷᎪᎡᏆᎪ ᏞᏆᎷᎪ": true, "\u202eamiL aíraM": true, "Reader (You)": true, "You": true, "🙂": true,
		"Mario Lima": false, "José Ñúñez": false, "Иван Петров": false, "李明": false, "प्रिया": false,
		"محمد": false, "Nguyễn Đức": false,
	} {
		script := fmt.Sprintf(`import('/member/confusable_names.js').then(({ NameIndex }) => {
			const index = new NameIndex();
			index.recordName('first', %q);
			index.recordName('second', %s);
			return index.confusableMembers.has('second');
		})`, original, testutil.RequireValue(json.Marshal(name)))
		if actual := evaluateScript[bool](page, script); actual != expected {
			t.Errorf("beside %q, the name %q needs an ID: %v, expected %v", original, name, actual, expected)
		}
	}
}

package browsertest

import (
	"fmt"
	"slices"
	"testing"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/testutil"
)

func TestEachShownContentIsReportedFromThePage(t *testing.T) {
	g := openOnlineGroup(t)
	g.checkWithdrawnReaction()
	g.checkEditedCaption()
	g.checkFileDeletedBeforeItsDownload()
	g.checkSeveralThreatsThatDisappear()
	g.checkWithdrawalWithAHistory()
}

func (g *onlineGroup) checkWithdrawnReaction() {
	post := g.waitForDelivery(g.author.Send(g.id, "At seven"))
	reaction := g.waitForDelivery(g.author.React(post.ID, "🔫"))
	g.waitForText(".reactions", "🔫")
	g.waitForDelivery(g.author.React(post.ID, ""))
	g.waitUntil("!document.querySelector('.reactions')")
	g.openMessageMenu(post)
	g.clickControls("Replaced or withdrawn")
	g.checkScreen("withdrawn-reaction")
	g.runScript("document.querySelector('dialog .responses button').click()")
	g.submitDialog("Send report")
	g.submitDialog("Close")
	testutil.RequireValue(g.reader.GetReport(reaction.ID))
}

func (g *onlineGroup) checkEditedCaption() {
	post := g.postPhoto("A notice")
	g.waitForDelivery(g.author.EditMessage(post.ID, "A threat"))
	g.waitForText(".message-text", "A threat")
	g.chooseMessageAction(post, "Report")
	g.clickControls("A threat", "Continue")
	g.waitUntil("document.querySelector('dialog .report-preview .photo img')?.naturalWidth")
	g.checkScreen("report-edited-caption")
	g.submitDialog("Send 2 reports")
	if state := testutil.RequireValue(g.reader.GetReport(post.ID)).CopyState; state != client.CopyWaiting {
		g.t.Errorf("the photo's copy is %q, expected %q", state, client.CopyWaiting)
	}
}

func (g *onlineGroup) checkFileDeletedBeforeItsDownload() {
	post := g.waitForDelivery(g.author.SendFile(g.id, client.PreparedFile{Name: "threat.pdf", Data: []byte("threat")}, "", ""))
	g.waitForDelivery(g.author.DeleteForEveryone(post.ID))
	g.waitForText(".message-text", "was deleted")
	g.chooseMessageAction(post, "Report")
	g.clickControls("Upload the file now")
	g.waitUntil("hasText('dialog .banner', 'does not have the whole file') && hasText('dialog', 'first downloads the file')")
	g.checkScreen("report-missing-file")
	g.submitDialog("Send report")
	nodetest.WaitUntil(g.t, "the copy is uploaded", func() bool {
		return testutil.RequireValue(g.reader.GetReport(post.ID)).CopyState == client.CopyUploaded
	})
}

// The messages are erased while the member chooses among the versions of one.
func (g *onlineGroup) checkSeveralThreatsThatDisappear() {
	var posts []client.Message
	for index := range 6 {
		posts = append(posts, testutil.RequireValue(g.author.Send(g.id, fmt.Sprint("Threat ", index))))
	}
	testutil.PanicOnError(g.author.Flush(g.t.Context()))
	g.waitForDelivery(g.author.EditMessage(posts[0].ID, "Sorry"))
	g.waitForText(".message-text", "Sorry")
	g.openMessageMenu(posts[0])
	g.submitDialog("Select several to report")
	for _, post := range posts[1:] {
		g.waitUntil("document.querySelector('[data-message=%q] .selection-box input')", post.ID)
		g.runScript("result.click()")
	}
	g.clickControls("Report")
	g.waitForText("dialog", "Which versions")
	g.clickControls("Threat 0")
	for _, post := range posts {
		testutil.PanicOnError(g.reader.DeleteMessage(post.ID))
	}
	g.clickControls("Continue")
	g.waitForText("dialog", "Send 6 reports")
	if !evaluateScript[bool](g.tab, `document.querySelector('dialog .categories').getBoundingClientRect().bottom <=
		document.querySelector('dialog .form-buttons').getBoundingClientRect().top`) {
		g.t.Error("the dialog shows its button, and not the reason")
	}
	g.clickControls("Threat")
	g.submitDialog("Send 6 reports")
	if slices.ContainsFunc(posts, func(post client.Message) bool {
		return testutil.RequireValue(g.reader.GetReport(post.ID)).Category != client.CategoryThreat
	}) {
		g.t.Error("a report has another category, expected only threats")
	}
}

func (g *onlineGroup) checkWithdrawalWithAHistory() {
	testutil.PanicOnError(g.author.RemoveGroupMember(g.id, g.reader.GetProfile().Member))
	g.waitForText(".pane-header", "You were removed")
	link := testutil.RequireValue(g.author.CreateLink(client.LinkOptions{GroupID: g.id}))
	testutil.RequireValue(g.reader.JoinGroup(link.Code, "", ""))
	g.waitForText(".pane-header", "Waiting to be accepted")
	g.openDetails()
	g.clickControls("Withdraw request")
	g.waitForText("dialog", "the earlier messages stay")
	g.submitDialog("Withdraw request")
	g.waitUntil("hasText('.pane-header', 'You were removed') && hasText('.message-text', 'At seven')")
}

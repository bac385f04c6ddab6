package browsertest

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/modapi"
	"hushmarket.example/hush/internal/testutil"
)

// TestFromInviteToResolution uses only the pages.
func TestFromInviteToResolution(t *testing.T) {
	const groupName, threat = "Building 4 tenants", "Drop the rent strike, or you will regret it."
	cluster, console := startNetwork(t)
	moderator := openTab(t, webui.ModeratorPage, modapi.New(console))
	steward, tenant := openMemberTab(t, t.TempDir(), nil), openMemberTab(t, t.TempDir(), nil)

	// Join
	moderator.clickControls("Invites", "New invite")
	moderator.fillField("Label", "Building 4")
	moderator.fillField("Number of people", "2")
	moderator.submitDialog("Create")
	code := moderator.readCode()
	steward.joinNetwork(code[:len(code)-5], "Steward")
	steward.waitForText(".form-error", "not a complete invite code")
	steward.checkScreen("join")
	steward.joinNetwork(code, "Steward")
	tenant.joinNetwork(" "+strings.ToUpper(code[:40])+"\n"+code[40:], "Tenant")
	steward.waitForText("h1", "Welcome, Steward")
	steward.checkScreen("home")

	// Contact
	steward.clickControls("Share my link", "Create link")
	steward.waitUntil("document.querySelector('.qr-code')")
	steward.checkScreen("link")
	link := steward.readCode()
	steward.fillRequest(link, "")
	steward.clickControls("Send request")
	steward.waitForText(".form-error", "your own link")
	steward.submitDialog("Cancel")
	tenant.fillRequest(link, "We met at the tenants' meeting.")
	tenant.submitDialog("Send request")
	steward.clickControls("Requests")
	steward.waitForText(".evidence", "We met at the tenants' meeting.")
	steward.checkScreen("requests")
	steward.clickControls("Accept")

	// Chat
	steward.sendMessage("Is your heating fixed?")
	steward.waitForText(".message.out", "Delivered")
	tenant.waitForText(".message.in", "Is your heating fixed?")
	tenant.clickControls("Reply")
	tenant.sendMessage("Not yet.")
	steward.waitForText(".message.in .quote", "Is your heating fixed?")
	for _, member := range []*tab{steward, tenant} {
		member.openDetails()
	}
	steward.waitForText(".safety-number", evaluateScript[string](tenant, "document.querySelector('.safety-number').textContent"))
	tenant.selectOption("Disappearing messages", "86400")
	tenant.checkScreen("contact-details")
	tenant.submitDialog("Close")
	steward.clickControls("Our numbers match")
	steward.submitDialog("Close")
	steward.clickControls("Agree")
	steward.waitForText(".pane-header", "Safety number verified · Messages disappear after 1 day")

	// Group
	steward.clickControls("New chat", "Create a group")
	steward.fillField("Group name", groupName)
	steward.submitDialog("Create")
	steward.clickControls("Invite", "Create link")
	tenant.fillRequest(steward.readCode(), "Second floor")
	tenant.submitDialog("Send request")
	steward.clickControls("Requests", "Accept")
	tenant.waitForText("main h1", groupName)
	tenant.sendMessage(threat)
	steward.waitForText(".message.in", threat)

	// Report
	steward.clickControls("Report", "Threat")
	steward.waitForText("dialog .evidence", threat)
	sender := evaluateScript[string](steward, "document.querySelector('dialog .fingerprint').textContent")
	steward.checkScreen("report")
	steward.submitDialog("Send report")
	steward.clickControls("Reports")
	steward.waitForText(".badge", "Verified")
	moderator.waitForText("tbody", "2 of 2")
	moderator.checkScreen("invites")
	moderator.clickControls("Moderators", "Contact for members")
	moderator.fillField("Whom to ask", "appeals@example.org")
	moderator.submitDialog("Save")
	moderator.clickControls("Queue")
	for _, expected := range []string{threat, sender, "Threat", "Hop 5"} {
		moderator.waitForText(".case", expected)
	}
	moderator.clickControls("Suspend")
	moderator.fillField("Note", "Intimidation")
	moderator.selectOption("Reason that the member sees", "3")
	moderator.checkScreen("reason")
	moderator.submitDialog("Suspend")
	tenant.waitForText(".banners", "suspended your account")
	tenant.waitForText(".banners", "Reason: harassment. For questions: appeals@example.org")
	tenant.checkScreen("suspended-member")
	steward.waitUntil("hasText('main', 'A moderator suspended the sender.') || (clickControl('Check now'), false)")
	steward.checkScreen("reports")
	steward.clickControls("Save proof")
	var proof client.ReportProof
	proofPath := steward.waitForDownload("*.json")
	testutil.PanicOnError(json.Unmarshal(testutil.RequireValue(os.ReadFile(proofPath)), &proof))
	if summary, err := proof.Verify(cluster.Network.ID); err != nil || summary.Text != threat || summary.Resolution != "suspended" {
		t.Errorf("the saved proof gives %+v and error %v", summary, err)
	}
	moderator.clickControls("Verify a file")
	moderator.runActions(chromedp.SetUploadFiles(chromedp.CSS("[type=file]"), []string{proofPath}))
	moderator.clickControls("Verify")
	moderator.waitUntil("hasText('.case', 'Verdict: Verified') && hasText('.case', %q)", sender)
	moderator.clickControls("Suspended", "Reinstate")
	moderator.submitDialog("Reinstate")
	moderator.clickControls("Audit log")
	moderator.waitForText("tbody", "Intimidation")
	moderator.checkScreen("audit")
	tenant.clickControls("Settings")
	tenant.waitForText("main .fingerprint", sender)

	for _, member := range []*tab{steward, tenant} {
		for path, expected := range map[string]bool{"api/sendMessage": true, "api/setDataUsage": false, "api/boost": false} {
			if _, isRequested := member.requestedPaths.Load(path); isRequested != expected {
				t.Errorf("%s requested: %t, expected %t", path, isRequested, expected)
			}
		}
		member.waitUntil("location.href === location.origin + '/' && localStorage.length === 0 && sessionStorage.length === 1")
	}

	// The language and the view survive a reload. The language covers errors.
	steward.clickControls("Settings")
	evaluateScript[chromedp.Void](steward, "performance.clearResourceTimings()")
	steward.selectOption("Language", "es")
	steward.waitForText("h1", "Ajustes")
	steward.checkScreen("settings-spanish")
	steward.clickControls("Nuevo chat", "Pegar un enlace")
	steward.fillField("Enlace de contacto", code)
	steward.clickControls("Enviar solicitud")
	steward.waitForText(".form-error", "Ese enlace no está completo")
	steward.checkScreen("error-spanish")
	steward.waitUntil("performance.getEntriesByName(location.origin + '/api/setPreferences').length")
	steward.runActions(chromedp.Reload())
	steward.waitForText("html[lang=es] main h1", "Ajustes")
}

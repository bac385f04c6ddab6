package browsertest

import (
	"fmt"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// expectPageIssue takes an expression that is true once knownIssue is fixed.
func (b *tab) expectPageIssue(knownIssue, expression string) {
	b.t.Helper()
	var err error
	if !evaluateScript[bool](b, "Boolean("+expression+")") {
		err = fmt.Errorf("%s is false, expected true", expression)
	}
	testutil.ExpectFailure(b.t, knownIssue, err)
}

func TestForwardDialogShowsTheEndOfAText(t *testing.T) {
	g := openOnlineGroup(t)
	post := g.waitForDelivery(g.author.Send(g.id, "At seven"))
	g.chooseMessageAction(post, "Forward")
	g.waitForDelivery(g.author.EditMessage(post.ID, "At eight"+strings.Repeat("\n", 10)+"A threat"))
	g.waitForText("dialog .evidence", "A threat")
	g.expectPageIssue("Forward hides the end of a text",
		"[...document.querySelectorAll('dialog .evidence')].every((box) => box.scrollHeight <= box.clientHeight)")
}

func TestForwardDialogShowsAPhoto(t *testing.T) {
	g := openOnlineGroup(t)
	g.chooseMessageAction(g.postPhoto("A notice"), "Forward")
	g.expectPageIssue("Forward does not show a photo", "document.querySelector('dialog :is(img, canvas)')")
}

func TestForwardDialogDistinguishesGroupsWithOneName(t *testing.T) {
	g := openOnlineGroup(t)
	post := g.waitForDelivery(g.author.Send(g.id, "At seven"))
	testutil.RequireValue(g.reader.CreateGroup("Building"))
	g.waitUntil("document.querySelectorAll('[data-target]').values().filter((row) => row.textContent.includes('Building')).toArray()[1]")
	g.chooseMessageAction(post, "Forward")
	g.expectPageIssue("two groups with one name look the same",
		"new Set([...document.querySelectorAll('dialog li:has([name=target])')].map((row) => row.innerText)).size === "+
			"document.querySelectorAll('dialog [name=target]').length")
}

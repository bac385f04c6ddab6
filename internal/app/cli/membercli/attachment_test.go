package membercli

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/testutil"
)

// The client never goes online, and each wait ends at once.
func TestSendingSeveralParts(t *testing.T) {
	member := joinTestNetwork(t, client.Options{})
	defer member.Close()
	group := testutil.RequireValue(member.CreateGroup("Building"))
	sendParts := func(partCount, partSize int) (stdout, stderr string, err error) {
		var output, errorOutput strings.Builder
		command := newSendCommand()
		command.SetContext(t.Context())
		command.SetOut(&output)
		command.SetErr(&errorOutput)
		testutil.RequireNoError(t, command.Flags().Set("json", "true"))
		ctx, cancel := context.WithTimeout(t.Context(), 0)
		defer cancel()
		files := slices.Repeat([]client.PreparedFile{{Name: "part", Data: make([]byte, partSize)}}, partCount)
		call := &invocation{Client: member, ctx: ctx, command: command, goOnline: func() {}, caller: caller{Input: "The chat", Files: files}}
		err = call.sendInput(group)
		return output.String(), errorOutput.String(), err
	}

	stdout, stderr, err := sendParts(3, 1)
	testutil.RequireNoError(t, err)
	if waitCount := strings.Count(stderr, "Not sent yet"); waitCount != 1 {
		t.Errorf("the command waited %d times, expected once for all parts", waitCount)
	}
	var printed struct {
		Text         string           `json:"text"`
		FurtherParts []client.Message `json:"further_parts"`
	}
	if err := json.Unmarshal([]byte(stdout), &printed); err != nil || printed.Text != "The chat" || len(printed.FurtherParts) != 2 {
		t.Errorf("the output is %+v with the error %v, expected one object with the caption and 2 further parts", printed, err)
	}

	_, _, err = sendParts(20, client.MaxFileSize)
	if !errors.Is(err, client.ErrUploadQuota) || !strings.Contains(err.Error(), "of the image's 20 parts are queued") {
		t.Errorf("the error is %v, expected ErrUploadQuota with the number of queued parts", err)
	}
}

func TestOnlyAFileOverTheDownloadBudgetHasItsLabel(t *testing.T) {
	const heading = "    The notice\n  photo of 9000 bytes, available: file.jpg\n"
	for problem, expected := range map[client.TransferProblem]string{
		client.ProblemDownloadBudget: heading + "  over the limit of automatic downloads; 'hush message save' downloads it\n",
		client.ProblemBackground:     heading,
		"":                           heading,
	} {
		file := client.Attachment{Kind: client.AttachmentPhoto, Name: "file.jpg", Size: 9000, State: client.AttachmentAvailable, Problem: problem}
		if actual := new(invocation).formatMessageBody(client.Message{Text: "The notice", Attachment: &file}); actual != expected {
			t.Errorf("formatMessageBody with the problem %q returned %q, expected %q", problem, actual, expected)
		}
	}
}

package franking_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/franking"
)

func TestBuildContentRejectsInvalidPoll(t *testing.T) {
	options := []string{"Yes", "No"}
	for name, poll := range map[string]franking.Poll{
		"empty question":         {Options: options},
		"long question":          {Question: strings.Repeat("q", franking.MaxPollQuestionSize+1), Options: options},
		"line break in question": {Question: "Strike?\nMaybe", Options: options},
		"line break in option":   {Question: "Strike?", Options: []string{"Yes", "No\nMaybe"}},
		"empty option":           {Question: "Strike?", Options: []string{"Yes", ""}},
		"long option":            {Question: "Strike?", Options: []string{"Yes", strings.Repeat("o", franking.MaxPollOptionSize+1)}},
		"one option":             {Question: "Strike?", Options: options[:1]},
		"too many options":       {Question: "Strike?", Options: slices.Repeat([]string{"o"}, franking.MaxPollOptionCount+1)},
	} {
		if _, err := poll.BuildContent(); !errors.Is(err, franking.ErrInvalidContent) {
			t.Errorf("%s: error = %v, expected ErrInvalidContent", name, err)
		}
	}
}

func FuzzParsePoll(f *testing.F) {
	f.Add("Strike?\nYes\nNo")
	f.Add("Strike?\nYes\nNo\n")
	f.Add(strings.Repeat("q", franking.MaxPollQuestionSize) +
		strings.Repeat("\n"+strings.Repeat("o", franking.MaxPollOptionSize), franking.MaxPollOptionCount))
	f.Fuzz(func(t *testing.T, text string) {
		poll, err := franking.ParsePoll(text)
		if err != nil {
			return
		}
		content, err := poll.BuildContent()
		if err != nil || content.Text != text {
			t.Fatalf("BuildContent returned %q and %v, expected %q", content.Text, err, text)
		}
		encodeContent(t, content)
	})
}

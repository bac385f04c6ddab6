package franking

import (
	"fmt"
	"slices"
	"strings"
)

// Limits of a Poll. Sizes are in bytes.
const (
	MinPollOptionCount  = 2
	MaxPollOptionCount  = 12
	MaxPollQuestionSize = 1 << 10
	MaxPollOptionSize   = 255

	pollSeparator = "\n"
)

// Poll is the Text of a KindPoll: the question and the options, one on each line. No line is empty.
type Poll struct {
	Question string
	Options  []string
}

// BuildContent returns the one Content of p.
func (p Poll) BuildContent() (Content, error) {
	lines := append([]string{p.Question}, p.Options...)
	if slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, pollSeparator) }) {
		return Content{}, fmt.Errorf("%w: the question or an option has a line break", ErrInvalidContent)
	}
	if err := p.validate(); err != nil {
		return Content{}, err
	}
	return Content{Kind: KindPoll, Text: strings.Join(lines, pollSeparator)}, nil
}

// ParsePoll accepts exactly the Text of a result of [Poll.BuildContent].
func ParsePoll(text string) (Poll, error) {
	lines := strings.Split(text, pollSeparator)
	poll := Poll{Question: lines[0], Options: lines[1:]}
	if err := poll.validate(); err != nil {
		return Poll{}, err
	}
	return poll, nil
}

func (p Poll) validate() error {
	if count := len(p.Options); count < MinPollOptionCount || count > MaxPollOptionCount {
		return fmt.Errorf("%w: a poll needs %d to %d options, and has %d", ErrInvalidContent, MinPollOptionCount, MaxPollOptionCount, count)
	}
	if size := len(p.Question); size == 0 || size > MaxPollQuestionSize {
		return fmt.Errorf("%w: the question has %d bytes, expected 1 to %d", ErrInvalidContent, size, MaxPollQuestionSize)
	}
	for index, option := range p.Options {
		if size := len(option); size == 0 || size > MaxPollOptionSize {
			return fmt.Errorf("%w: option %d has %d bytes, expected 1 to %d", ErrInvalidContent, index+1, size, MaxPollOptionSize)
		}
	}
	return nil
}

func validatePoll(c Content) error {
	_, err := ParsePoll(c.Text)
	return err
}

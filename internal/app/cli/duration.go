package cli

import (
	"errors"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/pflag"
)

// ParseDuration accepts the syntax of [time.ParseDuration], and whole days and weeks, in either letter case.
func ParseDuration(text string) (time.Duration, error) {
	text = strings.ToLower(strings.TrimSpace(text))
	if duration, err := time.ParseDuration(text); err == nil { // Only this parser accepts a fraction.
		return duration, nil
	}
	duration, err := model.ParseDuration(text)
	if err != nil {
		return 0, errors.New("expected a duration such as 90s, 15m, 24h, 3d or 2w")
	}
	return time.Duration(duration), nil
}

// AddDurationFlag is [pflag.FlagSet.Duration] with the syntax of ParseDuration.
func AddDurationFlag(flags *pflag.FlagSet, name string, defaultValue time.Duration, usage string) *time.Duration {
	duration := flags.Duration(name, defaultValue, usage)
	flag := flags.Lookup(name)
	flag.Value = durationValue{flag.Value}
	if defaultValue == 0 {
		flag.DefValue = "" // pflag omits a zero duration from the help only for its own type.
	}
	return duration
}

type durationValue struct{ pflag.Value }

func (v durationValue) Set(text string) error {
	duration, err := ParseDuration(text)
	if err != nil {
		return err
	}
	return v.Value.Set(duration.String())
}

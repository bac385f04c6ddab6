package cli

import (
	"testing"
	"time"

	"github.com/spf13/pflag"
)

func TestDurationFlagTakesDaysAndWeeks(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"90s": 90 * time.Second, "1.5h": 90 * time.Minute, "-1h": -time.Hour,
		"3d": 72 * time.Hour, " 3D\r\n": 72 * time.Hour, "1d12h": 36 * time.Hour, "2w": 14 * 24 * time.Hour,
	} {
		flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
		AddDurationFlag(flags, "for", 0, "")
		setErr := flags.Set("for", text)
		if duration, err := flags.GetDuration("for"); setErr != nil || err != nil || duration != expected {
			t.Errorf("%q gives %v and the errors %v and %v, expected %v", text, duration, setErr, err, expected)
		}
	}
	for _, text := range []string{"", "3", "d", "3 days", "1 2h", "999999999w"} {
		if duration, err := ParseDuration(text); err == nil {
			t.Errorf("%q gives %v, expected an error", text, duration)
		}
	}
}

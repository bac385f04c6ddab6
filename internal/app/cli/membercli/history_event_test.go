package membercli

import (
	"testing"

	"hushmarket.example/hush/client"
)

func TestDemotionTextDependsOnTheActor(t *testing.T) {
	founder := client.Participant{Member: "AAAA", Name: "Founder"}
	for expected, actor := range map[string]client.Participant{
		`AAAA "Founder" stopped being an admin`:                        founder,
		`AAAA "Founder" was made an ordinary member by BBBB "Founder"`: {Member: "BBBB", Name: "Founder"},
		`AAAA "Founder" was made an ordinary member`:                   {},
	} {
		if actual := formatEvent(client.HistoryEvent{Kind: client.HistoryDemoted, Actor: actor, Subject: founder}); actual != expected {
			t.Errorf("formatEvent with actor %+v returned %q, expected %q", actor, actual, expected)
		}
	}
}

package workload

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
	"unicode/utf8"

	"pgregory.net/rapid"
)

const testFile = `version = 1
seed = 7
warmup = "0s"
members = { count = 1000, online_share = 0.8, sender_skew = 1, offline_recipient_share = 0.1 }
groups = { count = 6, size = 11, delivery_share = 0.2 }
phase = [{ duration = "100s", rate = 1000 }]
`

func buildTestPlan(t *testing.T, slice Slice, overrides ...string) *Plan {
	t.Helper()
	workload, err := Parse(testFile, overrides...)
	if err != nil {
		t.Fatal(err)
	}
	plan, err := workload.BuildPlan(slice)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestSlicesAddUpToTheWorkload(t *testing.T) {
	var memberCount, deliveryCount, offlineCount, busiestSenderCount float64
	for index := range 3 {
		plan := buildTestPlan(t, Slice{index, 3}, "members.max_send_rate = 1000")
		sendCounts := make([]float64, len(plan.Members))
		for _, send := range plan.Sends {
			recipients := plan.ListRecipients(send)
			if plan.Members[send.Sender] != PresenceForeground || slices.Contains(recipients, send.Sender) {
				t.Fatalf("invalid send %+v", send)
			}
			deliveryCount += float64(len(recipients))
			if send.Group == NoGroup {
				sendCounts[send.Sender]++
			}
			if plan.Members[send.Recipient] == PresenceOffline {
				offlineCount++
			}
		}
		memberCount, busiestSenderCount = memberCount+float64(len(plan.Members)), max(busiestSenderCount, slices.Max(sendCounts))
	}
	const harmonicNumber800 = 7.262
	for name, pair := range map[string][2]float64{
		"deliveries":                  {deliveryCount, 100_000},
		"messages to offline members": {offlineCount, 8000},
		"messages of the top sender":  {busiestSenderCount, 80_000 / harmonicNumber800},
	} {
		if math.Abs(pair[0]/pair[1]-1) > 0.04 {
			t.Errorf("%s: %v, expected about %v", name, pair[0], pair[1])
		}
	}
	if memberCount != 1000 {
		t.Errorf("member count is %v, expected 1000", memberCount)
	}
}

func TestNoMemberExceedsTheSendRate(t *testing.T) {
	// 800 members can send 800 messages a second. With more, each sends an equal share.
	for rate, expected := range map[int]float64{400: 1, 2000: 2.05} {
		plan := buildTestPlan(t, Slice{0, 1}, fmt.Sprintf(`phase = [{ duration = "500s", rate = %d }]`, rate), "members.recipient_skew = 1", "groups.count = 40")
		sendRates, receiveRates, deliveryRate := make([]float64, len(plan.Members)), make([]float64, len(plan.Members)), 0.0
		for _, send := range plan.Sends {
			sendRates[send.Sender] += 1.0 / 500
			for _, recipient := range plan.ListRecipients(send) {
				receiveRates[recipient] += 1.0 / 500
				deliveryRate += 1.0 / 500
			}
		}
		if highest := slices.Max(sendRates); highest < expected || highest > 1.2*expected {
			t.Errorf("at %d deliveries/s, the highest send rate is %.2f, expected about %v", rate, highest, expected)
		}
		if math.Abs(deliveryRate/float64(rate)-1) > 0.02 || slices.Max(receiveRates) < 10 {
			t.Errorf("%.0f deliveries/s, at most %.1f to one member, expected %d and over 10", deliveryRate, slices.Max(receiveRates), rate)
		}
	}
}

func TestMeetingsHaveTheirOwnShare(t *testing.T) {
	plan, deliveryCounts := buildTestPlan(t, Slice{0, 1}, "meetings = { count = 2, size = 26, delivery_share = 0.3 }"), map[int]float64{}
	for _, send := range plan.Sends {
		recipientCount := len(plan.ListRecipients(send))
		deliveryCounts[recipientCount] += float64(recipientCount)
	}
	for recipientCount, expected := range map[int]float64{1: 50_000, 10: 20_000, 25: 30_000} {
		if math.Abs(deliveryCounts[recipientCount]/expected-1) > 0.08 {
			t.Errorf("%v deliveries come from messages with %d recipients, expected about %v", deliveryCounts[recipientCount], recipientCount, expected)
		}
	}
}

func TestPlanDependsOnlyOnTheSeed(t *testing.T) {
	plan := buildTestPlan(t, Slice{1, 2})
	if !reflect.DeepEqual(plan, buildTestPlan(t, Slice{1, 2})) {
		t.Error("one seed gave two plans")
	}
	if slices.Equal(plan.Sends, buildTestPlan(t, Slice{1, 2}, "seed = 8").Sends) {
		t.Error("two seeds gave one plan")
	}
}

func TestErrorsNameTheKey(t *testing.T) {
	for override, expected := range map[string]string{
		"members.cuont = 5":                   `unknown key "members.cuont"`,
		`warmup = "5"`:                        "missing unit",
		"members.online_share = nan":          "members.online_share is NaN",
		"version = 2":                         "version is 2",
		"flood.rate = 5":                      "flood.rate requires",
		"size = [{bytes = 9000, weight = 1}]": "size.bytes is 9000",
	} {
		if _, err := Parse(testFile, override); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected %q", override, err, expected)
		}
	}
}

func TestTextHasItsSizeAndNumber(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		number, size := rapid.Uint64Range(1, 1<<40-1).Draw(t, "number"), rapid.IntRange(textPrefixSize, 8192).Draw(t, "size")
		if text := new(Workload).BuildText(number, size); len(text) != size || !utf8.ValidString(text) || ParseMessageNumber(text) != number {
			t.Fatalf("text is %q", text)
		}
	})
}

func TestBundledWorkloadsAreValid(t *testing.T) {
	paths, _ := filepath.Glob("../../../workloads/*.toml")
	if len(paths) == 0 {
		t.Fatal("no workload file was found")
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err == nil {
			_, err = Parse(strings.ReplaceAll(string(text), "\n", "\r\n"))
		}
		if err != nil {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(testFile)
	f.Fuzz(func(t *testing.T, text string) {
		workload, err := Parse(text)
		if err != nil {
			return
		}
		encoded, err := workload.Encode()
		if err != nil {
			t.Fatal(err)
		}
		reparsed, err := Parse(encoded)
		if err != nil {
			t.Fatal(err)
		}
		if reencoded, _ := reparsed.Encode(); reencoded != encoded {
			t.Fatalf("%s\nbecame\n%s", encoded, reencoded)
		}
	})
}

func TestInboxAndSimultaneousPosts(t *testing.T) {
	parsed := testutil.RequireValue(Parse(`version = 1
		members.count = 30
		groups = { count = 2, size = 10 }
		inbox = { senders = 5, delivery_share = 1 }
		phase = [{ duration = "100s", rate = 10 }, { duration = "1s", simultaneous_posts = 7 }]`, `warmup = "0s"`))
	senders, posters, directCount := map[int]bool{}, map[[2]int]bool{}, 0
	for _, send := range testutil.RequireValue(parsed.BuildPlan(Slice{Count: 1})).Sends {
		switch {
		case send.Group == NoGroup && send.Recipient == 0:
			senders[send.Sender], directCount = true, directCount+1
		case send.Group != NoGroup && send.At == 100*time.Second:
			posters[[2]int{send.Group, send.Sender}] = true
		default:
			t.Fatalf("unexpected send %+v", send)
		}
	}
	if len(senders) != 5 || senders[0] || len(posters) != 14 || directCount < 900 || directCount > 1100 {
		t.Fatalf("%d messages from %v and %d posters, expected about 1000 from 5 other members, and 14 posters", directCount, senders, len(posters))
	}
}

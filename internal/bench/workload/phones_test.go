package workload

import (
	"math"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

const phonesWorkload = `
version = 1
members.count = 50
phase = [{ duration = "20m", rate = 1 }]

[phones]
count = 500
mean_open = "109s"
mean_absence = "44m"
night_share = 0.045
deliveries_per_day = 150
delivery_share = 1
long_absence_count = 1
`

func TestPhonesFollowTheirMeans(t *testing.T) {
	plan := testutil.RequireValue(testutil.RequireValue(Parse(phonesWorkload)).BuildPlan(Slice{Count: 1}))
	isOpen := func(member int, at time.Duration) bool {
		return slices.ContainsFunc(plan.Opens[member], func(open Open) bool { return open.At <= at && at < open.At+open.Duration })
	}
	backlogCounts := map[int]float64{}
	for _, send := range plan.Sends {
		if plan.Members[send.Sender] == PresencePhone && !isOpen(send.Sender, send.At) {
			t.Fatalf("phone %d sends at %v, while it is closed", send.Sender, send.At)
		}
		if !isOpen(send.Recipient, send.At) {
			backlogCounts[send.Recipient]++
		}
	}
	var openCount, openSeconds, absentDays, backlogCount, longBacklogCount float64
	for member, opens := range plan.Opens {
		if opens[0].AbsenceKind == AbsenceLong {
			longBacklogCount += backlogCounts[member]
			continue
		}
		backlogCount += backlogCounts[member]
		for _, open := range opens {
			openCount, openSeconds, absentDays = openCount+1, openSeconds+open.Duration.Seconds(), absentDays+open.Absence.Hours()/24
		}
	}
	for name, values := range map[string][2]float64{
		"the long backlog":   {longBacklogCount, 1200},
		"seconds per open":   {openSeconds / openCount, 109},
		"opens per day":      {openCount / absentDays, OpensPerDay},
		"deliveries per day": {backlogCount / absentDays, 150},
	} {
		if math.Abs(values[0]/values[1]-1) > 0.15 {
			t.Errorf("%s is %.1f, expected about %v", name, values[0], values[1])
		}
	}
}

func TestCohortsShareTheirPostsAndKeepTheRates(t *testing.T) {
	const cohortSize, deliveryRate, phoneCount = 11, 400, 5500
	plan := testutil.RequireValue(testutil.RequireValue(Parse(`
version = 1
warmup = "45s"
members.count = 50
phase = [{ duration = "100s", rate = 400 }]
phones = { count = 5500, cohort_size = 11, first_open_spread = "2s", deliveries_per_day = 150, delivery_share = 1 }
photos.share = 0.08
`)).BuildPlan(Slice{Count: 1}))
	var backlogCount, absentDays, deliveryCount, postDeliveryCount, sendCount, photoCount float64
	for _, send := range plan.Sends {
		recipientCount := float64(len(plan.ListRecipients(send)))
		if plan.Members[send.Sender] != PresencePhone {
			if backlogCount += recipientCount; send.HasPhoto || send.At >= plan.Opens[send.Recipient][0].At {
				t.Fatalf("backlog message %+v has a photo, or follows its recipient's open", send)
			}
			continue
		}
		if send.At < plan.Opens[send.Sender][0].At || send.Group != NoGroup && recipientCount != cohortSize {
			t.Fatalf("message %+v has a closed sender, or is a post with %v recipients", send, recipientCount)
		}
		if sendCount, deliveryCount = sendCount+1, deliveryCount+recipientCount; send.Group != NoGroup {
			postDeliveryCount += recipientCount
		}
		if send.HasPhoto {
			photoCount++
		}
	}
	for _, opens := range plan.Opens {
		absentDays += opens[0].Absence.Hours() / 24
	}
	for name, values := range map[string][2]float64{
		"the open count":         {float64(len(plan.Opens)), phoneCount},
		"the backlog of a day":   {backlogCount / absentDays, 150},
		"deliveries per second":  {deliveryCount / 100, deliveryRate},
		"the share of posts":     {postDeliveryCount / deliveryCount, 0.7},
		"the share with a photo": {photoCount / sendCount, 0.08},
	} {
		if math.Abs(values[0]/values[1]-1) > 0.15 {
			t.Errorf("%s is %.2f, expected about %v", name, values[0], values[1])
		}
	}
}

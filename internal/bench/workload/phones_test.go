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

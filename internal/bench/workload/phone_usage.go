package workload

import (
	"math/rand/v2"
	"time"
)

// NewMeanPhones returns the usage of workloads/phones.toml, which gives about OpensPerDay and OpenTimePerDay.
func NewMeanPhones() Phones {
	phones := newDefaultPhones()
	phones.MeanOpen, phones.MeanAbsence = Duration(OpenTimePerDay/OpensPerDay), Duration(44*time.Minute)
	phones.NightShare, phones.DeliveriesPerDay = 0.045, 150
	return phones
}

// DrawAbsence returns the time between two opens.
func (p *Phones) DrawAbsence(random *rand.Rand) (time.Duration, AbsenceKind) {
	if random.Float64() < p.NightShare {
		return time.Duration(p.Night), AbsenceNight
	}
	return time.Duration(drawLognormal(random, float64(p.MeanAbsence), absenceSigma)), AbsenceShort
}

// DrawOpenDuration requires a positive MeanOpen.
func (p *Phones) DrawOpenDuration(random *rand.Rand) time.Duration {
	return max(time.Duration(drawLognormal(random, float64(p.MeanOpen), openSigma)), minOpenDuration)
}

// DrawGroupBurstsPerDay returns the activity of one group.
func (p *Phones) DrawGroupBurstsPerDay(random *rand.Rand) float64 {
	return drawLognormal(random, p.DeliveriesPerDay*p.PostShare/meanPostBurst/float64(p.Groups), p.ActivitySigma)
}

// CountDirectBurstsPerDay returns the mean number of bursts of direct messages that a phone receives.
func (p *Phones) CountDirectBurstsPerDay() float64 {
	return p.DeliveriesPerDay * (1 - p.PostShare) / meanDirectBurst
}

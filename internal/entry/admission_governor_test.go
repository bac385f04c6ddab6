package entry

import "testing"

// simulateAdmission returns the slot divisor of each round. A shard that is offered more than
// modelThroughput admits that much, slowly. One that is stalled admits a tenth of its offer, slowly.
func simulateAdmission(peakLoad float64, peakRounds, stallRounds int) (divisors []uint32) {
	var g admissionGovernor
	var loads [modelRoundCount + 2]admissionLoad // A round's load is reported two rounds later.
	for number := range modelRoundCount {
		divisor, elapsedRounds := g.planDivisor(uint64(number+1), loads[number]), number-disturbanceStart
		load := admissionLoad{demand: modelThroughput / 2}
		if 0 <= elapsedRounds && elapsedRounds < peakRounds {
			load.demand = peakLoad * modelThroughput
		}
		load.admittedCount = load.demand / float64(divisor)
		if 0 <= elapsedRounds && elapsedRounds < stallRounds {
			load.admittedCount, load.slowCount = load.admittedCount/10, load.admittedCount/10
		} else if load.admittedCount > modelThroughput {
			load.admittedCount, load.slowCount = modelThroughput, modelThroughput
		}
		loads[number+2], divisors = load, append(divisors, divisor)
	}
	return divisors
}

func TestAdmissionGovernorDividesAnOverloadOfTheShards(t *testing.T) {
	const peakRounds = 60
	divisors := simulateAdmission(3, peakRounds, 0)[disturbanceStart:]
	for number, divisor := range divisors {
		switch {
		case number > backlogRoundCount && number < peakRounds && (divisor < 2 || divisor > 3):
			t.Fatalf("round %d at 3x has divisor %d, expected 2 or 3: %v", number, divisor, divisors)
		case number >= peakRounds+2 && divisor != 1:
			t.Fatalf("round %d after the overload has divisor %d, expected 1", number-peakRounds, divisor)
		}
	}
}

func TestAdmissionGovernorIgnoresFailover(t *testing.T) {
	for stallRounds := 1; stallRounds <= 3; stallRounds++ {
		for number, divisor := range simulateAdmission(0, 0, stallRounds) {
			if divisor != 1 {
				t.Fatalf("stall of %d rounds: round %d has divisor %d, expected 1", stallRounds, number, divisor)
			}
		}
	}
}

func TestAdmissionGovernorCountsEmptyRoundsOnlyAfterABacklog(t *testing.T) {
	for slowCount, expected := range map[float64]uint32{0: 1, modelThroughput: 3} {
		var g admissionGovernor
		divisor := g.planDivisor(1, admissionLoad{3 * modelThroughput, modelThroughput, slowCount})
		for round := uint64(2); round <= backlogRoundCount; round++ {
			divisor = g.planDivisor(round, admissionLoad{demand: 3 * modelThroughput})
		}
		if divisor != expected {
			t.Errorf("after %v slow slots the divisor is %d, expected %d", slowCount, divisor, expected)
		}
	}
}

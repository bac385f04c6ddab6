package session

import (
	"slices"

	"hushmarket.example/hush/internal/crypto/hpkebatch"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
)

// seedPeriod is how offers and LiveSeeds name a live.Period.
type seedPeriod struct{ directorySerial, number uint64 }

type periodSeeds struct {
	seedPeriod
	keys *live.SessionKeys
}

// findSeeds returns nil if the front has none for period. The caller holds stateMutex.
func (f *frontConnection) findSeeds(period seedPeriod) *live.SessionKeys {
	for _, held := range f.seeds {
		if held.seedPeriod == period {
			return held.keys
		}
	}
	return nil
}

// renewSeeds returns the seeds that the caller must send: those that the front lacks for its newest offer,
// or for round before the first offer, and for the rounds that are due soon.
func (f *frontConnection) renewSeeds(round uint64) (renewed []*hushpb.LiveSeeds) {
	m := f.live.member
	periodRounds := m.network.Parameters.OnionKeyRounds
	findPeriod := func(round uint64) seedPeriod {
		if keys := m.store.FindNewestDirectory(round); keys != nil {
			return seedPeriod{keys.Serial, round / periodRounds}
		}
		return seedPeriod{}
	}
	f.stateMutex.Lock()
	current := f.offered
	f.stateMutex.Unlock()
	// After an outage, the next offer is for the present, however old the last one is.
	if current == (seedPeriod{}) || current.number < (round-min(round, directory.MaxUndecidedRounds))/periodRounds {
		current = findPeriod(round)
	}
	// With short periods, the lead must not skip one.
	for _, period := range []seedPeriod{current, findPeriod(min(round+f.seedLeadRounds, (current.number+1)*periodRounds))} {
		f.stateMutex.Lock()
		isHeld := f.findSeeds(period) != nil
		f.stateMutex.Unlock()
		if isHeld {
			continue
		}
		if seeds := f.createSeeds(period); seeds != nil {
			renewed = append(renewed, seeds)
		}
	}
	return renewed
}

// createSeeds returns nil if the member holds no valid onion keys for period.
func (f *frontConnection) createSeeds(period seedPeriod) *hushpb.LiveSeeds {
	m := f.live.member
	keys, round := m.store.FindDirectory(period.directorySerial), period.number*m.network.Parameters.OnionKeyRounds
	if keys == nil || keys.Epoch != m.network.EpochOf(round) {
		return nil
	}
	created, err := live.NewSessionKeys(m.network, keys, round, hpkebatch.FindPublicKey)
	if err != nil {
		return nil
	}
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	f.seeds = [2]periodSeeds{f.seeds[1], {period, created}}
	encapsulations := &created.Encapsulations
	return &hushpb.LiveSeeds{
		DirectorySerial: period.directorySerial, Period: period.number, Encapsulations: slices.Concat(encapsulations[0][:], encapsulations[1][:], encapsulations[2][:]),
	}
}

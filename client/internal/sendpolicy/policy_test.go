package sendpolicy

import "testing"

func listFlags(facts *Facts) []*bool {
	return []*bool{
		&facts.IsAbandoned, &facts.IsWithdrawn, &facts.IsOutdated, &facts.IsUnconfirmed, &facts.IsSuspended,
		&facts.IsRecipientBlocked, &facts.IsPostRefused, &facts.MayLackSettings, &facts.MustWait, &facts.IsChannelClosed,
	}
}

// listAllFacts returns every combination, so the properties need no sampling.
func listAllFacts() (all []Facts) {
	for kind := range KindRetransmission + 1 {
		for progress := range MayBeRead + 1 {
			for bits := range 1 << len(listFlags(new(Facts))) {
				facts := Facts{Kind: kind, Progress: progress}
				for index, flag := range listFlags(&facts) {
					*flag = bits>>index&1 == 1
				}
				all = append(all, facts)
			}
		}
	}
	return all
}

func TestProperties(t *testing.T) {
	for property, holds := range map[string]func(Facts, Verdict) bool{
		"nothing withdrawn is written": func(f Facts, verdict Verdict) bool {
			return verdict != Write || !f.IsAbandoned && !f.IsWithdrawn && (!f.IsOutdated || f.Progress == MayBeRead)
		},
		"a blocked member gets only control messages": func(f Facts, verdict Verdict) bool {
			return verdict != Write || !f.IsRecipientBlocked || f.Kind == KindControl
		},
		"an envelope without a visible state is dropped only if it is withdrawn": func(f Facts, verdict Verdict) bool {
			return verdict != Cancel && verdict != Fail || f.IsWithdrawn || f.Kind != KindControl && f.Kind != KindIntroduction
		},
		"a block ends no retransmission": func(f Facts, verdict Verdict) bool {
			return verdict != Cancel || f.Kind != KindRetransmission || f.IsWithdrawn
		},
		"an outdated envelope is resealed only if nobody has it": func(f Facts, verdict Verdict) bool {
			return verdict != Reseal || f.IsChannelClosed || f.Progress == Unsent && !f.MayLackSettings
		},
		"an envelope without an obstacle is written": func(f Facts, verdict Verdict) bool {
			return verdict == Write || f != Facts{Kind: f.Kind, Progress: f.Progress, MayLackSettings: f.MayLackSettings}
		},
		"MustWait delays a write, and ends nothing": func(f Facts, verdict Verdict) bool {
			f.MustWait = true
			return Decide(f) == verdict && verdict != Write || Decide(f) == Wait && (verdict == Write || verdict == Reseal)
		},
	} {
		for _, facts := range listAllFacts() {
			if verdict := Decide(facts); !holds(facts, verdict) {
				t.Fatalf("verdict %d for %+v violates: %s", verdict, facts, property)
			}
		}
	}
}

func TestAnotherObstacleNeverAllowsAWrite(t *testing.T) {
	for _, facts := range listAllFacts() {
		for index := range listFlags(&facts) {
			stricter := facts
			if *listFlags(&stricter)[index] = true; Decide(stricter) == Write && Decide(facts) != Write {
				t.Fatalf("%+v is written, and %+v is not", stricter, facts)
			}
		}
	}
}

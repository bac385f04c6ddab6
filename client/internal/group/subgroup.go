package group

import (
	"bytes"
	"crypto/rand"
	"slices"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A removal must give a new secret to every remaining member. In a large group, consecutive roster entries form
// subgroups, each with a key pair that its members can unwrap, so a removal wraps the secret once for each subgroup.
// The members after the last subgroup get it individually.
//
// A subgroup's private key is known to its members, and to the admin who created it. A change replaces the
// subgroup if it removes one of those, or if that admin has been demoted.

const (
	maxSubgroupSize = 32
	minSubgroupSize = maxSubgroupSize / 2
	// maxUngroupedCount is the most members without a subgroup. Their secrets fill 4 records.
	maxUngroupedCount = 128

	labelSubgroupKey = "hush/v1/group/subgroup-key\x00"
)

func countSubgroupMembers(subgroup *hushpb.Subgroup) int {
	return len(subgroup.WrappedSecrets) / secretSize
}

// plannedSubgroup is a subgroup of the next version. kept is nil if the change must create it.
type plannedSubgroup struct {
	members []Member
	kept    *hushpb.Subgroup
}

// planSubgroups returns the subgroups of roster, which is that of s without removedKeys, and then the added members.
// A client of release 1 knows no subgroups, and may be in any unguarded version.
func (s *State) planSubgroups(roster []Member, removedKeys [][]byte) (plan []plannedSubgroup) {
	if !s.IsGuarded() {
		return nil
	}
	isRemoved := buildRemovalFilter(removedKeys)
	admins, previous, pendingCount := slices.DeleteFunc(listAdmins(s.Roster), isRemoved), s.Roster, 0
	takeMembers := func(count int, kept *hushpb.Subgroup) {
		plan, roster = append(plan, plannedSubgroup{roster[:count], kept}), roster[count:]
	}
	takePending := func() {
		for partCount := (pendingCount + maxSubgroupSize - 1) / maxSubgroupSize; partCount > 0; partCount-- {
			count := pendingCount / partCount
			takeMembers(count, nil)
			pendingCount -= count
		}
	}
	for _, subgroup := range s.subgroups {
		size := countSubgroupMembers(subgroup)
		remainingCount := len(slices.DeleteFunc(slices.Clone(previous[:size]), isRemoved))
		previous = previous[size:]
		isCreatorAdmin := slices.ContainsFunc(admins, func(admin Member) bool { return bytes.Equal(admin.AuthorKey[:], subgroup.CreatorKey) })
		// Too few pending members absorb the next subgroup.
		if remainingCount < size || !isCreatorAdmin || 0 < pendingCount && pendingCount < minSubgroupSize {
			pendingCount += remainingCount
			continue
		}
		takePending()
		takeMembers(size, subgroup)
	}
	if pendingCount = len(roster); pendingCount > maxUngroupedCount {
		takePending()
	}
	return plan
}

// createSubgroups returns those that plan does not keep.
func createSubgroups(plan []plannedSubgroup) (created []*hushpb.Subgroup) {
	for _, planned := range plan {
		if planned.kept == nil {
			secret := make([]byte, secretSize)
			rand.Read(secret)
			publicKey := franking.DerivePublicKey(deriveSubgroupSeed(secret))
			ephemeralKey, wrappedSecrets := wrapSecret(secret, planned.members)
			created = append(created, &hushpb.Subgroup{PublicKey: publicKey[:], EphemeralKey: ephemeralKey, WrappedSecrets: wrappedSecrets})
		}
	}
	return created
}

func deriveSubgroupSeed(secret []byte) [32]byte {
	return symmetric.ComputeMAC(secret, []byte(labelSubgroupKey))
}

// mergeSubgroups returns the subgroups of plan. It fails unless created holds exactly those that plan does not keep.
func mergeSubgroups(plan []plannedSubgroup, created []*hushpb.Subgroup, creatorKey [32]byte) (subgroups []*hushpb.Subgroup, ok bool) {
	for _, planned := range plan {
		subgroup := planned.kept
		if subgroup == nil {
			if len(created) == 0 {
				return nil, false
			}
			subgroup = &hushpb.Subgroup{
				PublicKey: created[0].PublicKey, EphemeralKey: created[0].EphemeralKey, WrappedSecrets: created[0].WrappedSecrets,
				CreatorKey: creatorKey[:],
			}
			if created = created[1:]; !isSubgroupValid(subgroup) || countSubgroupMembers(subgroup) != len(planned.members) {
				return nil, false
			}
		}
		subgroups = append(subgroups, subgroup)
	}
	return subgroups, len(created) == 0
}

func isSubgroupValid(subgroup *hushpb.Subgroup) bool {
	size := countSubgroupMembers(subgroup)
	return len(subgroup.PublicKey) == 32 && franking.ValidatePublicKey([32]byte(subgroup.PublicKey)) == nil &&
		len(subgroup.EphemeralKey) == 32 &&
		len(subgroup.CreatorKey) == 32 && len(subgroup.WrappedSecrets) == size*secretSize && minSubgroupSize <= size && size <= maxSubgroupSize
}

// areSubgroupsValid checks those of a snapshot.
func areSubgroupsValid(subgroups []*hushpb.Subgroup, memberCount int) bool {
	for _, subgroup := range subgroups {
		if memberCount -= countSubgroupMembers(subgroup); memberCount < 0 || !isSubgroupValid(subgroup) {
			return false
		}
	}
	return true
}

// listRecipients returns those for whom a removal wraps its secret: each subgroup, and then each ungrouped member.
func listRecipients(roster []Member, subgroups []*hushpb.Subgroup) (recipients []Member) {
	for _, subgroup := range subgroups {
		recipients, roster = append(recipients, Member{AuthorKey: [32]byte(subgroup.PublicKey)}), roster[countSubgroupMembers(subgroup):]
	}
	return append(recipients, roster...)
}

// findRecipient returns the index in listRecipients that stands for roster[memberIndex], and the seed of that recipient's key.
func findRecipient(roster []Member, subgroups []*hushpb.Subgroup, memberIndex int, authorSeed [32]byte) (index int, seed [32]byte) {
	for index, subgroup := range subgroups {
		size := countSubgroupMembers(subgroup)
		if memberIndex < size {
			return index, deriveSubgroupSeed(unwrapSecret(subgroup.EphemeralKey, subgroup.WrappedSecrets, roster, memberIndex, authorSeed))
		}
		roster, memberIndex = roster[size:], memberIndex-size
	}
	return len(subgroups) + memberIndex, authorSeed
}

package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestReplacedGroupNameIsNotSent(t *testing.T) {
	for _, variant := range []string{"offline", "refused", "created"} {
		t.Run(variant, func(t *testing.T) {
			s := newSimulation(t)
			admin, m := s.addMember("Admin"), s.addMember("Member")
			id := testutil.RequireValue(admin.CreateGroup(map[bool]string{false: "Tenants", true: "Secret"}[variant == "created"])).ID
			if s.requestToJoin(id, admin, m); variant == "created" {
				testutil.RequireValue(admin.AcceptRequest(s.getOnlyRequest(admin).ID, ""))
			} else {
				s.acceptRequests(admin)
				testutil.PanicOnError(admin.RenameGroup(id, "Secret"))
			}
			if variant == "refused" {
				s.chooseFault = func(*member) fault { return faultRefused }
				s.runRounds(5)
				s.chooseFault = nil
			}
			testutil.PanicOnError(admin.RenameGroup(id, "Public"))
			s.restartMember(admin)
			s.runOnly(admin, m)
			expectEqual(t, "name", m.findConversation(id).DisplayName, "Public")
			for _, name := range testutil.RequireValue(m.ListNames(id)) {
				expectEqual(t, "a name is the replaced one", name.Text == "Secret", false)
			}
		})
	}
}

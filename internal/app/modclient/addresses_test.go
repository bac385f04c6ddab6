package modclient

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"hushmarket.example/hush/internal/testutil"
)

func TestStaleCacheDelaysANewCredentialByOneAttempt(t *testing.T) {
	cacheDirectory := t.TempDir()
	openBook := func(addresses ...string) *addressBook {
		book := testutil.RequireValue(newAddressBook(Credential{Addresses: addresses}, cacheDirectory, func(address string) (*grpc.ClientConn, error) {
			return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())) // It connects only on a call.
		}))
		t.Cleanup(func() { testutil.PanicOnError(book.closeConnections()) })
		return book
	}
	openBook("first:1").learnAddresses([]string{"old:1", "old:2", "old:3"})
	connections := openBook("new:1", "new:2").listConnections()
	if len(connections) != 5 || connections[0].Target() != "old:1" || connections[1].Target() != "new:1" {
		t.Errorf("got %d connections, of which the second is %s, expected 5 and new:1", len(connections), connections[1].Target())
	}
}

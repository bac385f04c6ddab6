package modclient

// A credential holds the addresses of its time. Every authenticated response lists the current ones, so a client
// follows the replicas as they are replaced, and a file carries that knowledge to the next process.

import (
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/durable"
)

// addressBook holds the connections to moderation's replicas. It is safe for concurrent use.
type addressBook struct {
	dial func(address string) (*grpc.ClientConn, error)
	// issued holds the credential's addresses.
	issued []string
	// cachePath is the file that holds current, or "".
	cachePath string

	mutex sync.Mutex
	// current holds the addresses that a replica last listed.
	current []string
	// connections holds every address that was dialed. It is nil after closeConnections.
	connections map[string]*grpc.ClientConn
}

// newAddressBook treats a cache that cannot be read as empty. cacheDirectory may be "".
func newAddressBook(credential Credential, cacheDirectory string, dial func(address string) (*grpc.ClientConn, error)) (*addressBook, error) {
	book := &addressBook{dial: dial, issued: credential.Addresses, current: credential.Addresses, connections: map[string]*grpc.ClientConn{}}
	if err := book.dialAddresses(book.issued); err != nil {
		return nil, errors.Join(err, book.closeConnections())
	}
	if cacheDirectory != "" {
		book.cachePath = filepath.Join(cacheDirectory, "moderation-"+hex.EncodeToString(credential.IdentityKey))
		if text, err := os.ReadFile(book.cachePath); err == nil {
			book.adoptAddresses(strings.Fields(string(text)))
		}
	}
	return book, nil
}

func (b *addressBook) dialAddresses(addresses []string) error {
	for _, address := range addresses {
		if b.connections[address] == nil {
			connection, err := b.dial(address)
			if err != nil {
				return err
			}
			b.connections[address] = connection
		}
	}
	return nil
}

// adoptAddresses reports whether it changed current.
func (b *addressBook) adoptAddresses(addresses []string) bool {
	if len(addresses) == 0 || b.connections == nil || slices.Equal(addresses, b.current) || b.dialAddresses(addresses) != nil {
		return false
	}
	b.current = addresses
	return true
}

// learnAddresses takes the values of AddressesHeader.
func (b *addressBook) learnAddresses(addresses []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.adoptAddresses(addresses) && b.cachePath != "" && durable.MkdirAll(filepath.Dir(b.cachePath)) == nil {
		// The call has succeeded, and the next process learns the addresses again if this fails.
		_ = durable.WriteFile(b.cachePath, []byte(strings.Join(addresses, "\n")))
	}
}

// listConnections alternates between the current replicas and the credential's, because either list may be the outdated one.
func (b *addressBook) listConnections() (connections []*grpc.ClientConn) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index := range max(len(b.current), len(b.issued)) {
		for _, addresses := range [][]string{b.current, b.issued} {
			if index >= len(addresses) {
				continue
			}
			if connection := b.connections[addresses[index]]; connection != nil && !slices.Contains(connections, connection) {
				connections = append(connections, connection)
			}
		}
	}
	return connections
}

func (b *addressBook) closeConnections() (err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, connection := range b.connections {
		err = errors.Join(err, connection.Close())
	}
	b.connections = nil
	return err
}

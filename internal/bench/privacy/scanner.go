package privacy

import (
	"context"
	"encoding/base32"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/deploy/localcluster"
)

const (
	// patternSize is the length of the prefix by which a value is recognized: 48 bits in hexadecimal.
	patternSize = 12
	filterBits  = 24
)

// scanner searches for many patterns at every offset of its input.
type scanner struct {
	labels map[[patternSize]byte]string
	// filter has a bit set for the hash of each pattern.
	filter [1 << filterBits / 64]uint64
}

func newScanner() *scanner { return &scanner{labels: map[[patternSize]byte]string{}} }

func hashPattern(pattern []byte) uint64 {
	return binary.LittleEndian.Uint64(pattern) * 0x9e3779b97f4a7c15 >> (64 - filterBits)
}

// addPattern adds the first patternSize bytes of value.
func (s *scanner) addPattern(value []byte, label string) {
	hash := hashPattern(value)
	s.filter[hash/64] |= 1 << (hash % 64)
	s.labels[[patternSize]byte(value)] = label
}

// addEncodings adds value in each form in which Go programs commonly print bytes.
func (s *scanner) addEncodings(value []byte, label string) {
	for _, encoded := range []string{
		string(value), fmt.Sprintf("%x", value), fmt.Sprintf("%X", value), fmt.Sprintf("%q", value)[1:], fmt.Sprintf("%d", value),
		strings.ReplaceAll(fmt.Sprintf("%d", value), " ", ","), base64.StdEncoding.EncodeToString(value), base64.URLEncoding.EncodeToString(value),
		base32.StdEncoding.EncodeToString(value), strings.ToLower(base32.StdEncoding.EncodeToString(value)),
	} {
		s.addPattern([]byte(encoded), label)
	}
}

// findPattern returns the label of a pattern that data contains, or "".
func (s *scanner) findPattern(data []byte) string {
	for ; len(data) >= patternSize; data = data[1:] {
		if hash := hashPattern(data); s.filter[hash/64]>>(hash%64)&1 != 0 {
			if label := s.labels[[patternSize]byte(data)]; label != "" {
				return label
			}
		}
	}
	return ""
}

func buildSecretScanner(memberKeys map[[32]byte]int, rounds []recordedRound) *scanner {
	secrets := newScanner()
	secrets.addEncodings([]byte(messageText), "message text")
	for key := range memberKeys {
		secrets.addEncodings(key[:], "a member key")
		secrets.addPattern([]byte(franking.FormatFingerprint(key)), "a member's fingerprint")
	}
	for address := range listMailboxActivity(rounds) {
		secrets.addEncodings(address[:], "a mailbox address")
	}
	return secrets
}

// scanDiagnostics searches each node's log, /metrics and /status.
func scanDiagnostics(ctx context.Context, cluster *localcluster.Cluster, secrets *scanner) (scan DiagnosticsScan, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	nodes, err := cluster.GetStatus(ctx)
	if err != nil {
		return scan, err
	}
	for _, node := range nodes {
		for source, read := range map[string]func() ([]byte, error){
			"log":     func() ([]byte, error) { return os.ReadFile(cluster.GetLogPath(node.Name)) },
			"metrics": func() ([]byte, error) { return fetchPage(ctx, "http://"+node.AdminAddress+"/metrics") },
			"status":  func() ([]byte, error) { return fetchPage(ctx, "http://"+node.AdminAddress+"/status") },
		} {
			content, err := read()
			if err != nil {
				return scan, err
			}
			scan.ByteCount += len(content)
			if label := secrets.findPattern(content); label != "" {
				scan.Findings = append(scan.Findings, fmt.Sprintf("found %s in the %s of %s", label, source, node.Name))
			}
		}
	}
	return scan, nil
}

func fetchPage(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s returned %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}

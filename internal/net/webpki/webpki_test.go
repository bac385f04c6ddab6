package webpki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/crypto/acme"

	"hushmarket.example/hush/internal/testutil"
)

const hostName = "entry.example"

var issuerKey = testutil.RequireValue(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))

func issueCertificate(name string, publicKey crypto.PublicKey) []byte {
	template := &x509.Certificate{DNSNames: []string{name}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(0, 0, 90)}
	encoded := testutil.RequireValue(x509.CreateCertificate(rand.Reader, template, template, publicKey, issuerKey))
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
}

func TestRenewedFilesReplaceTheCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := Source{CertificateFile: filepath.Join(t.TempDir(), "certificate"), KeyFile: filepath.Join(t.TempDir(), "key")}
		if _, err := source.NewTLSConfig(hostName); err == nil {
			t.Error("NewTLSConfig accepted missing files")
		}
		key := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testutil.RequireValue(x509.MarshalPKCS8PrivateKey(issuerKey))})
		testutil.RequireNoError(t, os.WriteFile(source.KeyFile, key, 0o600))
		testutil.RequireNoError(t, os.WriteFile(source.CertificateFile, issueCertificate("first", issuerKey.Public()), 0o600))
		config := testutil.RequireValue(source.NewTLSConfig(hostName))
		for _, step := range []struct {
			contents []byte
			expected string
		}{{nil, "first"}, {issueCertificate("second", issuerKey.Public()), "second"}} {
			testutil.RequireNoError(t, os.WriteFile(source.CertificateFile, step.contents, 0o600))
			time.Sleep(reloadInterval)
			if name := testutil.RequireValue(config.GetCertificate(nil)).Leaf.DNSNames[0]; name != step.expected {
				t.Errorf("the certificate is for %q, expected %q", name, step.expected)
			}
		}
	})
}

func fetchCertificate(address, serverName string, protocols ...string) (*x509.Certificate, error) {
	conn, err := tls.Dial("tcp", address, &tls.Config{ServerName: serverName, NextProtos: protocols, InsecureSkipVerify: true})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0], nil
}

// mockACME issues a certificate once the server at address has answered a tls-alpn-01 challenge.
type mockACME struct {
	mutex           sync.Mutex
	address, status string
	certificate     []byte
}

func (m *mockACME) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	base := "http://" + request.Host
	writer.Header().Set("Replay-Nonce", rand.Text())
	writer.Header().Set("Location", base+"/order")
	writeJSON := func(text string) {
		fmt.Fprint(writer, strings.NewReplacer("BASE", base, "STATUS", m.status).Replace(text))
	}
	const challenge = `{"type": "tls-alpn-01", "url": "BASE/challenge", "token": "token", "status": "STATUS"}`
	switch request.URL.Path {
	case "/":
		writeJSON(`{"newNonce": "BASE/nonce", "newAccount": "BASE/account", "newOrder": "BASE/new-order"}`)
	case "/account", "/new-order":
		writer.WriteHeader(http.StatusCreated)
		writeJSON(`{"status": "pending", "authorizations": ["BASE/authorization"], "finalize": "BASE/finalize"}`)
	case "/authorization":
		writeJSON(`{"status": "STATUS", "identifier": {"type": "dns", "value": "` + hostName + `"}, "challenges": [` + challenge + `]}`)
	case "/challenge":
		m.status = "invalid"
		if answer, err := fetchCertificate(m.address, hostName, acme.ALPNProto); err == nil && len(answer.UnhandledCriticalExtensions) == 1 {
			m.status = "valid"
		}
		writeJSON(challenge)
	case "/order":
		writeJSON(`{"status": "ready", "finalize": "BASE/finalize"}`)
	case "/finalize":
		var signed struct{ Payload, CSR string }
		testutil.PanicOnError(json.NewDecoder(request.Body).Decode(&signed))
		testutil.PanicOnError(json.Unmarshal(testutil.RequireValue(base64.RawURLEncoding.DecodeString(signed.Payload)), &signed))
		parsed := testutil.RequireValue(x509.ParseCertificateRequest(testutil.RequireValue(base64.RawURLEncoding.DecodeString(signed.CSR))))
		m.certificate = issueCertificate(hostName, parsed.PublicKey)
		writeJSON(`{"status": "STATUS", "certificate": "BASE/certificate"}`)
	case "/certificate":
		_, _ = writer.Write(m.certificate)
	}
}

func startTLSServer(t *testing.T, source Source) (address string) {
	listener := testutil.RequireValue(tls.Listen("tcp", "127.0.0.1:0", testutil.RequireValue(source.NewTLSConfig(hostName))))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() { _ = conn.(*tls.Conn).Handshake(); conn.Close() }()
		}
	}()
	return listener.Addr().String()
}

func TestACMEIssuesACertificateThatSurvivesARestart(t *testing.T) {
	mock := &mockACME{status: "pending"}
	service := httptest.NewServer(mock)
	defer service.Close()
	source := Source{ACMEDirectoryURL: service.URL, CacheDirectory: t.TempDir()}
	address := startTLSServer(t, source)
	mock.mutex.Lock()
	mock.address = address
	mock.mutex.Unlock()
	if _, err := fetchCertificate(address, "other.example"); err == nil {
		t.Error("the server has a certificate for another host name")
	}
	issued, err := fetchCertificate(address, hostName)
	testutil.RequireNoError(t, err)
	service.Close()
	if cached, err := fetchCertificate(startTLSServer(t, source), hostName); err != nil || !cached.Equal(issued) {
		t.Errorf("after a restart, the error is %v, expected the same certificate", err)
	}
	if !slices.Equal(issued.DNSNames, []string{hostName}) {
		t.Errorf("the certificate is for %q, expected %q", issued.DNSNames, hostName)
	}
}

package webpki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/crypto/acme"

	"hushmarket.example/hush/internal/testutil"
)

func TestRefusalOfTheACMEServiceIsLoggedOnce(t *testing.T) {
	service := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "account refused", http.StatusForbidden)
	}))
	defer service.Close()
	var output strings.Builder
	source := Source{ACMEDirectoryURL: service.URL, CacheDirectory: t.TempDir(), Logger: slog.New(slog.NewTextHandler(&output, nil))}
	config := testutil.RequireValue(source.NewTLSConfig(hostName))
	for _, hello := range []*tls.ClientHelloInfo{
		{ServerName: "other.example"},
		{ServerName: hostName, SupportedProtos: []string{acme.ALPNProto}},
		{ServerName: hostName},
		{ServerName: hostName},
	} {
		if _, err := config.GetCertificate(hello); err == nil {
			t.Fatalf("got a certificate for %s", hello.ServerName)
		}
	}
	if logged := output.String(); strings.Count(logged, "level=ERROR") != 1 || !strings.Contains(logged, "account refused") {
		t.Errorf("the log is %q, expected one error with the service's reason", logged)
	}
}

func TestUnreadableRenewalIsLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		path := filepath.Join(t.TempDir(), "bundle")
		key := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testutil.RequireValue(x509.MarshalPKCS8PrivateKey(issuerKey))})
		testutil.RequireNoError(t, os.WriteFile(path, append(key, issueCertificate(hostName, issuerKey.Public())...), 0o600))
		source := Source{CertificateFile: path, KeyFile: path, Logger: slog.New(slog.NewTextHandler(&output, nil))}
		config := testutil.RequireValue(source.NewTLSConfig(hostName))
		testutil.RequireNoError(t, os.Remove(path))
		time.Sleep(reloadInterval)
		if testutil.RequireValue(config.GetCertificate(nil)); !strings.Contains(output.String(), "level=ERROR") {
			t.Errorf("the log is %q, expected an error", output.String())
		}
	})
}

//go:build unix

package main

import (
	"bufio"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

var pageURLPattern = regexp.MustCompile(`(http://127\.0\.0\.1:\d+/)#token=(\w+)`)

// TestCommandsServePages calls one method of each page whose URL a command prints, and then interrupts the command.
func TestCommandsServePages(t *testing.T) {
	t.Parallel()
	type check struct{ method, expected string }
	for name, checks := range map[string][]check{
		"ui":   {{"getSession", `"phase":"new"`}},
		"demo": {{"getOverview", demoText}, {"getOverview", `"verdict":"verified"`}, {"getSummary", `"open_count":"1"`}},
	} {
		t.Run(name, func(t *testing.T) {
			if name == "demo" {
				testutil.ReserveCluster(t, testutil.ClusterLarge)
			}
			command := exec.CommandContext(t.Context(), "hush", "--home", t.TempDir(), name)
			command.Stderr = os.Stderr
			output, err := command.StdoutPipe()
			if err == nil {
				err = command.Start()
			}
			if err != nil {
				t.Fatal(err)
			}
			for lines := bufio.NewScanner(output); len(checks) > 0 && lines.Scan(); {
				if match := pageURLPattern.FindStringSubmatch(lines.Text()); match != nil {
					if body := callMethod(t, match[1]+"api/"+checks[0].method, match[2]); !strings.Contains(body, checks[0].expected) {
						t.Errorf("%s returned %s, expected it to contain %s", checks[0].method, body, checks[0].expected)
					}
					checks = checks[1:]
				}
			}
			_ = command.Process.Signal(os.Interrupt) // Wait reports an earlier exit.
			if err := command.Wait(); err != nil || len(checks) > 0 {
				t.Errorf("the command ended with error %v and %d missing URLs", err, len(checks))
			}
		})
	}
}

func callMethod(t *testing.T, url, token string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader("{}"))
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return string(body)
}

package website

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// ListDifferences fetches the start page and every file of s from the site at root, and describes each response
// whose content or security headers differ. It shows only what the site serves to this caller, now.
func (s *Site) ListDifferences(ctx context.Context, root *url.URL) (differences []string, err error) {
	client := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	defer client.CloseIdleConnections()
	for _, requestPath := range append([]string{""}, slices.Sorted(maps.Keys(s.files))...) {
		problems, err := s.compareFile(ctx, client, root.ResolveReference(&url.URL{Path: "/" + requestPath}))
		if err != nil {
			return nil, err
		}
		for _, problem := range problems {
			differences = append(differences, fmt.Sprintf("/%s: %s", requestPath, problem))
		}
	}
	return differences, nil
}

func (s *Site) compareFile(ctx context.Context, client *http.Client, address *url.URL) (problems []string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return []string{fmt.Sprintf("the status is %d, expected 200", response.StatusCode)}, nil
	}
	name := getFileName(address.Path)
	expected := s.files[name].contents
	contents, err := io.ReadAll(io.LimitReader(response.Body, int64(len(expected))+1))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", address, err)
	}
	if !bytes.Equal(contents, expected) {
		problems = append(problems, "the content differs")
	}
	headers := buildSecurityHeaders(name, address.Scheme == "https")
	for _, key := range slices.Sorted(maps.Keys(headers)) {
		if value := strings.Join(response.Header.Values(key), ", "); value != headers[key] {
			problems = append(problems, fmt.Sprintf("%s is %.300q, expected %q", key, value, headers[key]))
		}
	}
	return problems, nil
}

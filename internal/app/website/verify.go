package website

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// ListDifferences fetches the start page and every file of s from the site at root, in each encoding, and describes each response
// whose content or security headers differ. It shows only what the site serves to this caller, now.
func (s *Site) ListDifferences(ctx context.Context, root *url.URL) (differences []string, err error) {
	client := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	defer client.CloseIdleConnections()
	for _, requestPath := range append([]string{""}, slices.Sorted(maps.Keys(s.files))...) {
		var problems []string
		for _, accepted := range listAcceptedEncodings() {
			found, err := s.compareFile(ctx, client, root.ResolveReference(&url.URL{Path: "/" + requestPath}), accepted)
			if err != nil {
				return nil, err
			}
			problems = append(problems, found...)
		}
		slices.Sort(problems)
		for _, problem := range slices.Compact(problems) {
			differences = append(differences, fmt.Sprintf("/%s: %s", requestPath, problem))
		}
	}
	return differences, nil
}

func (s *Site) compareFile(ctx context.Context, client *http.Client, address *url.URL, acceptedEncoding string) (problems []string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept-Encoding", acceptedEncoding)
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return []string{fmt.Sprintf("the status is %d, expected 200", response.StatusCode)}, nil
	}
	name := getFileName(address.Path)
	encodingName := cmp.Or(response.Header.Get("Content-Encoding"), identityEncoding)
	if isEqual, err := hasContents(encodingName, response.Body, s.files[name].contents); err != nil {
		return nil, fmt.Errorf("read %s: %w", address, err)
	} else if !isEqual {
		problems = append(problems, fmt.Sprintf("the content differs in the encoding %.20q", encodingName))
	}
	headers := buildSecurityHeaders(name, address.Scheme == "https")
	for _, key := range slices.Sorted(maps.Keys(headers)) {
		if value := strings.Join(response.Header.Values(key), ", "); value != headers[key] {
			problems = append(problems, fmt.Sprintf("%s is %.300q, expected %q", key, value, headers[key]))
		}
	}
	return problems, nil
}

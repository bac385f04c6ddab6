package invite

import (
	"reflect"
	"testing"
)

func TestCodeCarriesWebSocketURLs(t *testing.T) {
	for _, test := range []struct {
		addresses, urls []string
		isValid         bool
	}{
		{[]string{"a:1", "b:1"}, []string{"wss://a.example", "ws://127.0.0.1:2"}, true},
		{nil, []string{"wss://a.example"}, false},
		{[]string{"a:1"}, []string{"ws://a.example"}, false},
		{[]string{"a:1"}, []string{"wss://a.example", "b:1"}, false},
		{[]string{"a:1"}, []string{"wss://a.example", "wss://b.example", "wss://c.example"}, false},
	} {
		code := Code{EntryKey: make([]byte, 32), Addresses: test.addresses, WebSocketURLs: test.urls}
		if parsed, err := ParseCode(code.Encode()); (err == nil) != test.isValid || test.isValid && !reflect.DeepEqual(parsed, code) {
			t.Errorf("%+v gives %+v and error %v", test, parsed, err)
		}
	}
}

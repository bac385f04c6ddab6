package schema

import (
	"cmp"
	"os"
	"reflect"
	"strings"
	"testing"
)

// collectKeys adds the path of each CBOR key that a value of valueType can have.
func collectKeys(keys map[string]bool, path string, valueType reflect.Type) {
	switch valueType.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		collectKeys(keys, path, valueType.Elem())
	case reflect.Struct:
		for field := range valueType.Fields() {
			name, _, _ := strings.Cut(cmp.Or(field.Tag.Get("cbor"), field.Tag.Get("json")), ",")
			if field.Anonymous && name == "" {
				collectKeys(keys, path, field.Type)
			} else if key := path + "." + cmp.Or(name, field.Name); field.IsExported() && name != "-" {
				keys[key] = true
				collectKeys(keys, key, field.Type)
			}
		}
	}
}

// TestStoredKeys fails if a field that a release has stored is renamed without a tag for its key.
// Remove a line of the file only together with the last use of that value.
func TestStoredKeys(t *testing.T) {
	keys := map[string]bool{}
	for _, record := range []any{
		Profile{}, Conversation{}, Author{}, Message{}, HistoryEvent{}, OutboxEntry{}, SentEnvelope{}, Link{}, Report{},
	} {
		collectKeys(keys, reflect.TypeOf(record).Name(), reflect.TypeOf(record))
	}
	released, err := os.ReadFile("testdata/released_keys.txt")
	if err != nil || len(released) == 0 {
		t.Fatalf("read the released keys: %d bytes, error %v", len(released), err)
	}
	for line := range strings.Lines(string(released)) {
		path, names, _ := strings.Cut(line, ":")
		for name := range strings.FieldsSeq(names) {
			if !keys[path+"."+name] {
				t.Errorf("%s has no field with the key %s", path, name)
			}
		}
	}
}

package client

import (
	"reflect"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

// TestDependenciesAreWiredAndAcyclic checks the rule of wiring.go, which the compiler enforces only between layers.
func TestDependenciesAreWiredAndAcyclic(t *testing.T) {
	client := reflect.ValueOf(newSimulation(t).addMember("Member").Client).Elem()
	components, indexes := []reflect.Value{client.FieldByName("environment")}, map[reflect.Type]int{}
	for field, layer := range client.Fields() {
		if field.Anonymous && field.Name != "environment" {
			for _, component := range layer.Fields() {
				components = append(components, component)
			}
		}
	}
	for index, component := range components {
		indexes[reflect.PointerTo(component.Type())] = index
	}
	var interfaceNames []string
	for index, component := range components {
		for field, value := range component.Fields() {
			name := component.Type().Name() + "." + field.Name
			switch dependencyIndex, isComponent := indexes[field.Type]; {
			case field.Type == reflect.TypeFor[*Client]():
				t.Errorf("%s refers to the Client", name)
			case isComponent && dependencyIndex >= index:
				t.Errorf("%s is component %d, expected one before %d", name, dependencyIndex, index)
			case isComponent && value.Pointer() != components[dependencyIndex].UnsafeAddr():
				t.Errorf("%s does not point to the client's %s", name, field.Type.Elem().Name())
			case field.Type.Kind() == reflect.Interface && !value.IsNil():
				interfaceNames = append(interfaceNames, name)
			}
		}
	}
	if expected := []string{"environment.events", "outbox.observer"}; !reflect.DeepEqual(interfaceNames, expected) {
		t.Errorf("the interface fields are %q, expected %q", interfaceNames, expected)
	}
}

func TestStatusAndSubscriptionsDoNotWaitForATransaction(t *testing.T) {
	_, alice, _, conversationID := newContactPair(t)
	alice.sendText(conversationID, "committed")
	var events <-chan Event
	testutil.PanicOnError(alice.updateConversation(conversationID, func(conversation *conversationRecord) error {
		testutil.RequireValue(alice.sender.sendText(conversation, "uncommitted", identifier{}))
		statuses := make(chan Status, 1)
		go func() {
			events, _ = alice.Subscribe(16)
			statuses <- alice.GetStatus()
		}()
		select {
		case status := <-statuses:
			expectEqual(t, "outbox size during the transaction", status.OutboxSize, 1)
			expectEqual(t, "event count during the transaction", len(events), 0)
		case <-time.After(time.Minute):
			t.Fatal("Subscribe or GetStatus waits for the profile lock")
		}
		return nil
	}))
	expectEqual(t, "outbox size", alice.GetStatus().OutboxSize, 2)
	expectEqual(t, "first event", (<-events).Kind, EventMessageState)
}

package client

import (
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/internal/testutil"
)

// listComponents returns value if it is a component, and otherwise the components among its fields, in order.
func listComponents(value reflect.Value) (components []reflect.Value) {
	if value.Kind() != reflect.Struct || value.Type() == reflect.TypeFor[environment.Environment]() {
		return nil
	}
	if name := value.Type().Name(); name != "Client" && name != "Components" && name != "viewLayer" {
		return []reflect.Value{value}
	}
	for _, field := range value.Fields() {
		components = append(components, listComponents(field)...)
	}
	return components
}

// TestDependenciesAreWiredAndAcyclic checks the rule of wiring.go, which the compiler enforces only between packages.
func TestDependenciesAreWiredAndAcyclic(t *testing.T) {
	client := reflect.ValueOf(newSimulation(t).addMember("Member").Client).Elem()
	components, indexes := append([]reflect.Value{client.FieldByName("env")}, listComponents(client)...), map[reflect.Type]int{}
	for index, component := range components {
		indexes[reflect.PointerTo(component.Type())] = index
	}
	var upwardNames []string
	for index, component := range components {
		for field, value := range component.Fields() {
			name := component.Type().Name() + "." + field.Name
			switch dependencyIndex, isComponent := indexes[field.Type]; {
			case field.Type == reflect.TypeFor[*Client]():
				t.Errorf("%s refers to the Client", name)
			case isComponent && value.Pointer() != components[dependencyIndex].UnsafeAddr():
				t.Errorf("%s does not point to the client's %s", name, field.Type.Elem().Name())
			case isComponent && dependencyIndex >= index, field.Type.Kind() == reflect.Interface && !value.IsNil():
				upwardNames = append(upwardNames, name)
			}
		}
	}
	if expected := []string{"Environment.Events", "eventPublisher.presenter", "Outbox.observer"}; !slices.Equal(upwardNames, expected) {
		t.Errorf("the upward dependencies are %q, expected %q", upwardNames, expected)
	}
}

// gRPC would add 12 MB to a program that embeds the client.
func TestClientLinksNoGRPC(t *testing.T) {
	packages := strings.Fields(string(testutil.RequireValue(exec.Command("go", "list", "-deps", ".").Output())))
	if !slices.Contains(packages, "google.golang.org/protobuf/proto") || slices.Contains(packages, "google.golang.org/grpc") {
		t.Fatalf("the dependencies are %q, expected protobuf and no gRPC", packages)
	}
}

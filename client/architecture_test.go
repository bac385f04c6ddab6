package client

import (
	"cmp"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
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

// The linter finds only unexported code that is unused. This test compares names, and so can miss a method with a common one.
func TestComponentsExportOnlyFunctionsThatOtherPackagesUse(t *testing.T) {
	exportDirectories, useDirectories := map[string][]string{}, map[string][]string{}
	for _, pattern := range []string{"*.go", "internal/*/*.go", "internal/component/*/*.go", "../internal/client/*/*.go"} {
		for _, path := range testutil.RequireValue(filepath.Glob(pattern)) {
			directory := filepath.Dir(path)
			for node := range ast.Preorder(testutil.RequireValue(parser.ParseFile(token.NewFileSet(), path, nil, 0))) {
				if selector, ok := node.(*ast.SelectorExpr); ok {
					useDirectories[selector.Sel.Name] = append(useDirectories[selector.Sel.Name], directory)
				}
				function, ok := node.(*ast.FuncDecl)
				if ok && function.Name.IsExported() && strings.Contains(pattern, "component") && !strings.HasSuffix(path, "_test.go") {
					exportDirectories[function.Name.Name] = append(exportDirectories[function.Name.Name], directory)
				}
			}
		}
	}
	if len(exportDirectories) == 0 {
		t.Fatal("no component was found")
	}
	for name, directories := range exportDirectories {
		for _, directory := range directories {
			if !slices.ContainsFunc(useDirectories[name], func(other string) bool { return other != directory }) {
				t.Errorf("%s exports %s, which no other package uses", directory, name)
			}
		}
	}
}

// listConstants returns the literal value of each exported constant in the files of pattern that is a string or a limit.
func listConstants(pattern string) map[string]string {
	values := map[string]string{}
	declaration := regexp.MustCompile(`(?m)^(?:const |\t)(?:([A-Z]\w+) +\w+ += ("\w+")|(Max\w+) += (\d+))$`)
	for _, path := range testutil.RequireValue(filepath.Glob(pattern)) {
		for _, match := range declaration.FindAllStringSubmatch(string(testutil.RequireValue(os.ReadFile(path))), -1) {
			values[match[1]+match[3]] = match[2] + match[4]
		}
	}
	return values
}

// The API repeats the values, so that its documentation shows them.
func TestAPIDeclaresTheConstantsOfTheSchema(t *testing.T) {
	public, stored := listConstants("types*.go"), listConstants("internal/schema/*_kinds.go")
	maps.Copy(stored, listConstants("internal/schema/constants.go"))
	expectEqual(t, "the schema's MessageHeld", stored["MessageHeld"], `"held"`)
	for name, expected := range stored {
		if public[name] != expected {
			t.Errorf("client.%s is %s, expected the value of schema.%[1]s, %[3]s", name, cmp.Or(public[name], "missing"), expected)
		}
	}
}

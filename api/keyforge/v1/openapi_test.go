package keyforgev1_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

const openAPIPath = "../../openapi.json"

var updateFlag = flag.Bool("update", false, "rewrite api/openapi.json")

type object = map[string]any

// compileSources returns the descriptors of the .proto files, with their comments. The service's file is first.
func compileSources(t *testing.T) []protoreflect.FileDescriptor {
	t.Helper()
	compiler := protocompile.Compiler{
		Resolver:       &protocompile.SourceResolver{ImportPaths: []string{"../.."}},
		SourceInfoMode: protocompile.SourceInfoStandard,
	}
	compiled, err := compiler.Compile(t.Context(), "keyforge/v1/keyforge.proto")
	if err != nil {
		t.Fatal(err)
	}
	files := []protoreflect.FileDescriptor{compiled[0]}
	for index := 0; index < len(files); index++ {
		for importIndex := range files[index].Imports().Len() {
			imported := files[index].Imports().Get(importIndex).FileDescriptor
			isImported := func(file protoreflect.FileDescriptor) bool { return file.Path() == imported.Path() }
			if !slices.ContainsFunc(files, isImported) {
				files = append(files, imported)
			}
		}
	}
	return files
}

func TestGeneratedCodeMatchesSources(t *testing.T) {
	for _, source := range compileSources(t) {
		generated, err := protoregistry.GlobalFiles.FindFileByPath(source.Path())
		if err != nil {
			t.Fatal(err)
		}
		expected := protodesc.ToFileDescriptorProto(source)
		expected.SourceCodeInfo = nil
		if !proto.Equal(expected, protodesc.ToFileDescriptorProto(generated)) {
			t.Errorf("the Go code of %s is out of date; run `buf generate` in api/", source.Path())
		}
	}
}

func TestOpenAPIMatchesSources(t *testing.T) {
	expected, err := json.MarshalIndent(buildOpenAPI(compileSources(t)), "", "  ")
	if err != nil {
		t.Fatal(err)
	}
	expected = append(expected, '\n')
	if *updateFlag {
		if err := os.WriteFile(openAPIPath, expected, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	actual, err := os.ReadFile(openAPIPath)
	if err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("api/openapi.json is out of date (read error: %v); run `go test ./api/keyforge/v1 -update`", err)
	}
}

func buildOpenAPI(files []protoreflect.FileDescriptor) object {
	schemas := object{"Error": object{
		"type":        "object",
		"description": "A Connect error. details[].debug holds the ErrorDetail.",
		"properties": object{
			"code":    object{"type": "string"},
			"message": object{"type": "string"},
			"details": object{"type": "array", "items": object{"type": "object"}},
		},
	}}
	for _, file := range files {
		for index := range file.Messages().Len() {
			message := file.Messages().Get(index)
			schemas[string(message.Name())] = buildMessageSchema(message)
		}
		for index := range file.Enums().Len() {
			enum := file.Enums().Get(index)
			schemas[string(enum.Name())] = buildEnumSchema(enum)
		}
	}
	service, paths := files[0].Services().Get(0), object{}
	for index := range service.Methods().Len() {
		// Streams use Connect's binary envelopes, which OpenAPI cannot describe.
		if method := service.Methods().Get(index); !method.IsStreamingServer() {
			paths["/"+string(service.FullName())+"/"+string(method.Name())] = object{"post": buildOperation(method)}
		}
	}
	return object{
		"openapi": "3.1.0",
		"info":    addDescription(object{"title": "Keyforge API", "version": "1"}, service),
		"servers": []object{{"url": "https://{endpoint}", "description": "One of the endpoints in the client's profile.",
			"variables": object{"endpoint": object{"default": "localhost:7401"}}}},
		"security":   []object{{"clientCertificate": []string{}}},
		"paths":      paths,
		"components": object{"schemas": schemas, "securitySchemes": object{"clientCertificate": object{"type": "mutualTLS"}}},
	}
}

func buildOperation(method protoreflect.MethodDescriptor) object {
	buildContent := func(name protoreflect.Name) object {
		return object{"application/json": object{"schema": buildReference(name)}}
	}
	return addDescription(object{
		"operationId": method.Name(),
		"requestBody": object{"required": true, "content": buildContent(method.Input().Name())},
		"responses": object{
			"200":     object{"description": "Success", "content": buildContent(method.Output().Name())},
			"default": object{"description": "Error", "content": buildContent("Error")},
		},
	}, method)
}

func buildReference(name protoreflect.Name) object {
	return object{"$ref": "#/components/schemas/" + string(name)}
}

func buildMessageSchema(message protoreflect.MessageDescriptor) object {
	properties := object{}
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		schema := buildValueSchema(field)
		if field.IsList() {
			schema = object{"type": "array", "items": schema}
		}
		properties[string(field.Name())] = addDescription(schema, field)
	}
	return addDescription(object{"type": "object", "properties": properties}, message)
}

func buildValueSchema(field protoreflect.FieldDescriptor) object {
	if field.IsMap() {
		return object{"type": "object", "additionalProperties": buildValueSchema(field.MapValue())}
	}
	switch field.Kind() {
	case protoreflect.MessageKind:
		return buildReference(field.Message().Name())
	case protoreflect.EnumKind:
		return buildReference(field.Enum().Name())
	case protoreflect.BoolKind:
		return object{"type": "boolean"}
	case protoreflect.StringKind:
		return object{"type": "string"}
	case protoreflect.BytesKind:
		return object{"type": "string", "contentEncoding": "base64"}
	case protoreflect.DoubleKind:
		return object{"type": "number", "format": "double"}
	case protoreflect.Uint32Kind:
		return object{"type": "integer", "format": "uint32"}
	case protoreflect.Uint64Kind:
		return object{"type": "string", "format": "uint64"}
	default:
		panic("no OpenAPI type for field " + string(field.FullName()))
	}
}

func buildEnumSchema(enum protoreflect.EnumDescriptor) object {
	var names []protoreflect.Name
	var descriptions []string
	for index := range enum.Values().Len() {
		value := enum.Values().Get(index)
		names, descriptions = append(names, value.Name()), append(descriptions, getComment(value))
	}
	return addDescription(object{"type": "string", "enum": names, "x-enum-descriptions": descriptions}, enum)
}

func getComment(descriptor protoreflect.Descriptor) string {
	comment := descriptor.ParentFile().SourceLocations().ByDescriptor(descriptor).LeadingComments
	return strings.Join(strings.Fields(comment), " ")
}

func addDescription(schema object, descriptor protoreflect.Descriptor) object {
	if comment := getComment(descriptor); comment != "" {
		schema["description"] = comment
	}
	return schema
}

// Command protogen compiles the repository's protobuf files and runs the code generators pinned in tools/go.mod.
// It replaces protoc, so that generation needs only Go. Run it with `go generate ./api`.
package main

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/pluginpb"
)

const (
	// repositoryRoot is relative to the working directory, tools/.
	repositoryRoot = ".."
	apiFile        = "api/escrowdb/v1/ledger.proto"
	openAPIFile    = "api/escrowdb.openapi.json"
	wirePattern    = "internal/wire/*.proto"
)

type plugin struct {
	name      string
	parameter string
	files     []string
}

func main() {
	if err := generateCode(); err != nil {
		log.Fatal(err)
	}
}

func generateCode() error {
	wireFiles, err := fs.Glob(os.DirFS(repositoryRoot), wirePattern)
	if err != nil {
		return err
	}
	apiFiles := []string{apiFile}
	allFiles := append([]string{apiFile}, wireFiles...)
	descriptors, err := compileFiles(allFiles)
	if err != nil {
		return err
	}
	for _, plugin := range []plugin{
		{"protoc-gen-go", "paths=source_relative", allFiles},
		{"protoc-gen-go-vtproto", "paths=source_relative,features=marshal+unmarshal+unmarshal_unsafe+size", allFiles},
		{"protoc-gen-go-grpc", "paths=source_relative", apiFiles},
		{"protoc-gen-grpc-gateway", "paths=source_relative", apiFiles},
		{"protoc-gen-openapiv2", "json_names_for_fields=false,disable_default_errors=true,allow_merge=true," +
			"merge_file_name=api/escrowdb,openapi_configuration=" + repositoryRoot + "/api/openapi.yaml", apiFiles},
	} {
		if err := runPlugin(plugin, descriptors); err != nil {
			return fmt.Errorf("%s: %w", plugin.name, err)
		}
	}
	return nil
}

// compileFiles returns the descriptors of paths and their imports, each after its own imports.
func compileFiles(paths []string) ([]*descriptorpb.FileDescriptorProto, error) {
	compiler := protocompile.Compiler{
		SourceInfoMode: protocompile.SourceInfoStandard,
		Resolver: protocompile.WithStandardImports(
			&protocompile.SourceResolver{ImportPaths: []string{repositoryRoot, repositoryRoot + "/api"}}),
	}
	files, err := compiler.Compile(context.Background(), paths...)
	if err != nil {
		return nil, err
	}
	var descriptors []*descriptorpb.FileDescriptorProto
	visited := map[string]bool{}
	var visitFile func(protoreflect.FileDescriptor)
	visitFile = func(file protoreflect.FileDescriptor) {
		if visited[file.Path()] {
			return
		}
		visited[file.Path()] = true
		for index := range file.Imports().Len() {
			visitFile(file.Imports().Get(index).FileDescriptor)
		}
		descriptors = append(descriptors, protodesc.ToFileDescriptorProto(file))
	}
	for _, file := range files {
		visitFile(file)
	}
	return descriptors, nil
}

// runPlugin runs one generator and writes its output files under repositoryRoot.
func runPlugin(plugin plugin, descriptors []*descriptorpb.FileDescriptorProto) error {
	input, err := proto.Marshal(&pluginpb.CodeGeneratorRequest{
		FileToGenerate: plugin.files,
		Parameter:      &plugin.parameter,
		ProtoFile:      descriptors,
	})
	if err != nil {
		return err
	}
	command := exec.Command("go", "tool", plugin.name)
	command.Stdin, command.Stderr = bytes.NewReader(input), os.Stderr
	output, err := command.Output()
	if err != nil {
		return err
	}
	var response pluginpb.CodeGeneratorResponse
	if err := proto.Unmarshal(output, &response); err != nil {
		return err
	}
	if response.Error != nil {
		return fmt.Errorf("generator failed: %s", response.GetError())
	}
	for _, file := range response.File {
		path, content := file.GetName(), []byte(file.GetContent())
		if filepath.Ext(path) == ".json" {
			index := slices.IndexFunc(descriptors, func(file *descriptorpb.FileDescriptorProto) bool { return file.GetName() == apiFile })
			if content, err = convertToOpenAPI3(content, descriptors[index]); err != nil {
				return err
			}
			path = openAPIFile
		}
		if err := os.WriteFile(filepath.Join(repositoryRoot, path), content, 0o644); err != nil {
			return err
		}
	}
	return nil
}

package sim

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

const archivedClusterName = "cluster.json"

// writeArchive stores the configuration, and each node's disk as a directory with the node's name.
func writeArchive(t *testing.T, archivePath string, s *simulation) {
	var output bytes.Buffer
	compressor := gzip.NewWriter(&output)
	archive := tar.NewWriter(compressor)
	addFile := func(name string, content []byte) {
		require.NoError(t, archive.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(content))}))
		_, err := archive.Write(content)
		require.NoError(t, err)
	}
	addFile(archivedClusterName, s.cluster.Encode())
	for _, source := range s.nodes {
		names, err := source.disk.List()
		require.NoError(t, err)
		for _, name := range names {
			file, err := source.disk.Open(name)
			require.NoError(t, err)
			size, err := file.Size()
			require.NoError(t, err)
			content, err := io.ReadAll(io.NewSectionReader(file, 0, size))
			require.NoError(t, err)
			addFile(path.Join(source.name, name), content)
		}
	}
	require.NoError(t, errors.Join(archive.Close(), compressor.Close()))
	require.NoError(t, os.WriteFile(archivePath, output.Bytes(), 0o644))
}

// readArchive is the inverse of writeArchive. It returns the disks by node name.
func readArchive(t *testing.T, archivePath string) (cluster *config.Cluster, disks map[string]*memfs.FS) {
	compressed, err := os.ReadFile(archivePath)
	require.NoError(t, err)
	decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	disks = map[string]*memfs.FS{}
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return cluster, disks
		}
		require.NoError(t, err)
		content, err := io.ReadAll(archive)
		require.NoError(t, err)
		if header.Name == archivedClusterName {
			cluster, err = config.Parse(content)
			require.NoError(t, err)
			continue
		}
		nodeName := path.Dir(header.Name)
		if disks[nodeName] == nil {
			disks[nodeName] = memfs.New()
		}
		file, err := disks[nodeName].Create(path.Base(header.Name))
		require.NoError(t, err)
		_, err = file.WriteAt(content, 0)
		require.NoError(t, err)
	}
}

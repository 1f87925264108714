package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/operator/provision"
)

// sizeFlag is a positive number of bytes, or 0 if the flag is omitted.
type sizeFlag uint64

func (s *sizeFlag) Type() string   { return "size" }
func (s *sizeFlag) String() string { return fmt.Sprint(uint64(*s)) }

func (s *sizeFlag) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size == 0 || strings.Contains(text, ",") {
		return errors.New("invalid size")
	}
	*s = sizeFlag(size)
	return nil
}

func registerLocalHistoryFlag(command *cobra.Command, size *uint64) {
	command.Flags().Var((*sizeFlag)(size), "local-history",
		"history that each node keeps; older history is only in the archive (initially "+humanize.IBytes(config.DefaultLocalHistory)+")")
}

// archiveFlags describes a new archive, or a change of one.
type archiveFlags struct {
	urls         []string
	localHistory uint64
}

func (f *archiveFlags) registerFlags(command *cobra.Command) {
	command.Flags().StringArrayVar(&f.urls, "archive", nil,
		"object store for old history, as `[REGION=]URL`: s3://BUCKET or file:///DIRECTORY; repeatable, and every region needs one")
	registerLocalHistoryFlag(command, &f.localHistory)
}

// editCluster applies the flags that are set. Cluster.Validate checks the result.
func (f *archiveFlags) editCluster(cluster *config.Cluster) error {
	if len(f.urls) == 0 && cluster.Archive == nil {
		if f.localHistory != 0 {
			return errors.New("--local-history needs --archive, since history is deleted only after it is archived")
		}
		return nil
	}
	// The empty name stands for the regions that no flag names.
	urls := map[string]string{}
	for _, text := range f.urls {
		name, url, found := strings.Cut(text, "=")
		if !found || strings.Contains(name, ":") {
			name, url = "", text
		}
		if _, isRepeated := urls[name]; isRepeated {
			return errors.New("--archive has two URLs for one region, expected one")
		}
		urls[name] = url
	}
	archive := cluster.EditArchive()
	if url, found := urls[""]; found {
		for _, region := range cluster.Regions {
			archive.URLs[region.Name] = url
		}
	}
	delete(urls, "")
	maps.Copy(archive.URLs, urls)
	archive.LocalHistory = cmp.Or(f.localHistory, archive.LocalHistory)
	return nil
}

func newArchiveCommand() *cobra.Command {
	var flags archiveFlags
	var configPath string
	command := newAdminCommand(&cobra.Command{
		Use:   "archive [--archive [REGION=]URL...] [--local-history SIZE]",
		Short: "Add an archive, or change its URLs or the history that nodes keep",
		Long: "Nodes adopt the change without a restart. Each needs credentials/archive.key first.\n" +
			"A new URL must lead to the same objects as the old one. An archive cannot be removed.",
		Args: cobra.NoArgs,
	}, func(ctx context.Context, s *adminSession, _ []string) error {
		previous, next := s.Cluster, s.Cluster.NewSuccessor()
		err := flags.editCluster(next)
		if err == nil && s.Cluster.Archive == nil {
			if s.dataDirectory != "" {
				configPath = provision.GetConfigPath(s.dataDirectory)
			}
			next.Archive.KeySHA256, err = hashDistributedKey(s.Cluster, configPath)
		}
		if err == nil {
			err = s.ApplyDurably(ctx, next)
		}
		if err == nil {
			err = s.checkArchiveMove(previous, next)
		}
		if err == nil {
			s.logger.Printf("Each node keeps %s of history, and archives the rest.", humanize.IBytes(next.Archive.LocalHistory))
		}
		return err
	})
	flags.registerFlags(command)
	command.Flags().StringVar(&configPath, "config", "", "the `cluster.json` that init wrote, beside credentials/; needed for a new archive")
	command.MarkFlagsOneRequired("archive", "local-history")
	return command
}

// checkArchiveMove returns an error if a node whose region has a new URL in next did not confirm it.
func (s *adminSession) checkArchiveMove(previous, next *config.Cluster) error {
	names := slices.DeleteFunc(slices.Clone(s.UnconfirmedNodes), func(name string) bool {
		id, _ := s.Cluster.FindNode(name)
		region := s.Cluster.Regions[id.Region()].Name
		return previous.Archive == nil || previous.Archive.URLs[region] == next.Archive.URLs[region]
	})
	if len(names) > 0 {
		return fmt.Errorf("%v have not confirmed the new archive URL, and may still upload to the old one; keep the old store until "+
			"`escrowdb cluster show` lists version %d or later for them", names, next.Version)
	}
	return nil
}

// hashDistributedKey returns the hash of the archive key beside configPath. If there is none, it generates one and returns
// an error, since no node has that key yet.
func hashDistributedKey(running *config.Cluster, configPath string) (string, error) {
	if err := checkLocalConfiguration(running, configPath); err != nil {
		return "", err
	}
	directory := credentials.GetDirectory(configPath)
	key, err := credentials.ReadArchiveKey(directory, "")
	if errors.Is(err, fs.ErrNotExist) {
		if _, err = credentials.EnsureArchiveKey(directory); err == nil {
			err = fmt.Errorf("the nodes need the new key %s: back it up, copy it to credentials/ on every node, and repeat this command",
				credentials.GetArchiveKeyPath(directory))
		}
	}
	return key.ComputeSHA256(), err
}

package credentials

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/hostname"
)

// loadBalancersFile lists, one per line, the hosts through which clients reach the nodes. The certificate of each node with an API names them.
const loadBalancersFile = "load-balancers.txt"

// ReadLoadBalancers returns the hosts that AddLoadBalancers has stored in directory.
func ReadLoadBalancers(directory string) ([]string, error) {
	path := filepath.Join(directory, loadBalancersFile)
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	hosts, err := normalizeLoadBalancers(strings.Fields(string(content)))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return hosts, nil
}

// AddLoadBalancers adds hosts to each certificate that is issued in directory from now on.
func AddLoadBalancers(directory string, hosts []string) error {
	if len(hosts) == 0 {
		return nil
	}
	stored, err := ReadLoadBalancers(directory)
	if err == nil {
		hosts, err = normalizeLoadBalancers(slices.Concat(stored, hosts))
	}
	if err == nil {
		err = os.MkdirAll(directory, 0o700)
	}
	if err != nil {
		return err
	}
	return config.WriteFile(filepath.Join(directory, loadBalancersFile), []byte(strings.Join(hosts, "\n")+"\n"))
}

func normalizeLoadBalancers(hosts []string) (normalized []string, _ error) {
	for _, text := range hosts {
		host, err := hostname.Normalize(text)
		if err == nil && strings.HasSuffix(host, getPeerServerName("")) {
			err = errors.New("expected no name by which nodes identify their peers")
		}
		if err != nil {
			return nil, fmt.Errorf("load balancer is %q, %w", text, err)
		}
		if !slices.Contains(normalized, host) {
			normalized = append(normalized, host)
		}
	}
	return normalized, nil
}

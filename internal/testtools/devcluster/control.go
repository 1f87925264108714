package devcluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
)

const (
	controlFileName    = "control.json"
	controlTimeout     = 30 * time.Second
	maxControlBodySize = 64 << 10
)

// controlFile locates the control server. Its mode is 0600, so only the cluster's owner can read the secret.
// The server uses TCP because the path of a Unix socket is limited to about 100 bytes.
type controlFile struct {
	Address string `json:"address"`
	Secret  string `json:"secret"`
}

type faultRequest struct {
	Action    string   `json:"action"`
	Arguments []string `json:"arguments"`
}

func (c *Cluster) startControlServer() error {
	listener, err := net.Listen("tcp", formatLoopbackAddress(0))
	if err != nil {
		return fmt.Errorf("listen for the control server: %w", err)
	}
	c.control = controlFile{Address: listener.Addr().String(), Secret: rand.Text()}
	c.consoleTransport = &http.Transport{IdleConnTimeout: controlTimeout}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /dev/faults", c.requireSecret(c.serveFault))
	c.registerConsole(mux)
	c.controlServer = &http.Server{Handler: mux, ReadTimeout: controlTimeout}
	go func() { _ = c.controlServer.Serve(listener) }()
	content, err := json.Marshal(c.control)
	if err != nil {
		return err
	}
	return errors.Join(config.WriteFile(filepath.Join(c.directory, controlFileName), content), c.writeConsoleFile())
}

func (c *Cluster) requireSecret(next http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+c.control.Secret)) != 1 {
			http.Error(writer, "the secret does not match "+controlFileName+"; open the console's URL that `escrowdb dev` printed",
				http.StatusUnauthorized)
			return
		}
		next(writer, request)
	}
}

func (c *Cluster) serveFault(writer http.ResponseWriter, request *http.Request) {
	var fault faultRequest
	err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxControlBodySize)).Decode(&fault)
	if err == nil {
		err = c.ApplyFault(fault.Action, fault.Arguments...)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
	}
}

// SendFault calls ApplyFault on the cluster that another process runs in directory.
func SendFault(ctx context.Context, directory, action string, arguments ...string) error {
	err := postFault(ctx, directory, faultRequest{Action: action, Arguments: arguments})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return fmt.Errorf("no cluster is running in %s; start one with `escrowdb dev --data-dir %[1]s`", directory)
	}
	return err
}

func postFault(ctx context.Context, directory string, fault faultRequest) error {
	controlPath := filepath.Join(directory, controlFileName)
	content, err := os.ReadFile(controlPath)
	if err != nil {
		return err
	}
	var control controlFile
	if err := json.Unmarshal(content, &control); err != nil {
		return fmt.Errorf("%s: %w", controlPath, err)
	}
	if !config.IsLoopback(control.Address) {
		return fmt.Errorf("%s: address is %q, expected a loopback address", controlPath, control.Address)
	}
	body, err := json.Marshal(fault)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+control.Address+"/dev/faults", bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+control.Secret)
	httpClient := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: controlTimeout}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	message, err := io.ReadAll(io.LimitReader(response.Body, maxControlBodySize))
	return errors.Join(errors.New(strings.TrimSpace(string(message))), err)
}

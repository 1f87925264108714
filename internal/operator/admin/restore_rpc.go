package admin

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/operator/backup"
)

// workerMethod is the path of a call to a RestoreWorker: an HTTPS POST with a gob in each direction. Both ends must run the same
// release, so the encoding has no versions.
type workerMethod[Request, Response any] string

type empty struct{}

// The planner calls these methods, one at a time.
const (
	checkMethod             workerMethod[empty, encodedCluster]                      = "/restore/check"
	startMethod             workerMethod[restoreJob, workerInventory]                = "/restore/start"
	setSourcesMethod        workerMethod[[]remoteSource, empty]                      = "/restore/set-sources"
	loadRestorePointsMethod workerMethod[[]int, []backup.FoundPoint]                 = "/restore/load-restore-points"
	gatherStreamsMethod     workerMethod[cut.Vector, []backup.GatheredShard]         = "/restore/gather-streams"
	setFenceMethod          workerMethod[encodedCluster, empty]                      = "/restore/set-fence"
	replayShardsMethod      workerMethod[backup.RegionPlan, empty]                   = "/restore/replay-shards"
	runRoundMethod          workerMethod[int, []rebuild.ConflictError]               = "/restore/run-round"
	limitTailsMethod        workerMethod[[]backup.TailLimit, []backup.GatheredShard] = "/restore/limit-tails"
	finishShardsMethod      workerMethod[empty, []backup.BuiltShard]                 = "/restore/finish-shards"
	writeDisksMethod        workerMethod[[]backup.BuiltShard, empty]                 = "/restore/write-disks"
	installMethod           workerMethod[encodedCluster, empty]                      = "/restore/install"
)

// The workers call these methods of each other.
const (
	readSourceMethod  workerMethod[sourceRange, []byte]                = "/restore/read-source"
	readMessageMethod workerMethod[backup.MessageKey, rebuild.Message] = "/restore/read-message"
	readFileMethod    workerMethod[backup.FileRange, []byte]           = "/restore/read-file"
)

const (
	releaseHeader = "Escrow-Release"
	jobHeader     = "Escrow-Restore-Job"
	// connectTimeout allows for a worker with one core, to which all others connect at once.
	connectTimeout = 30 * time.Second
)

// describeRelease includes the highest cluster version, since all builds without Git metadata have the same release.
func describeRelease() string {
	return fmt.Sprintf("%s, cluster version %d", version.GetRelease(), version.Latest)
}

// restoreJob describes one run of a restore.
type restoreJob struct {
	// ID is random. A worker rejects the calls of a job once another has started.
	ID      string
	Cluster encodedCluster
	// Endpoints has the admin token, and the certificate of the authority.
	Endpoints            *client.Endpoints
	Regions, PeerRegions []int
	// Nodes run a worker. Builders has, by shard, the one that builds it.
	Nodes, Builders   []config.NodeID
	UsesRestorePoints bool
}

// workerInventory lists what survives on a node.
type workerInventory struct {
	Sources []remoteSource
	// Configuration is the node's, with the revocations of its sources.
	Configuration encodedCluster
	// Warnings say what could not be salvaged.
	Warnings []string
}

// remoteSource is a backup or salvaged disk on a node.
type remoteSource struct {
	Node     config.NodeID
	Index    int
	Name     string
	Manifest backup.Manifest
}

type sourceRange struct {
	Index int
	backup.ChunkRange
}

// encodedCluster is sent in the format of the configuration file.
type encodedCluster struct{ *config.Cluster }

func (c encodedCluster) GobEncode() ([]byte, error) { return c.Encode(), nil }

func (c *encodedCluster) GobDecode(content []byte) (err error) {
	c.Cluster, err = config.Parse(content)
	return err
}

var errNoAnswer = errors.New("`escrowdb restore-node` does not answer")

type workerClient struct {
	name, address string
	job           *restoreJob
	http          http.Client
}

// newClients returns a client for each of j.Nodes. fromRegion is that of the caller, or "".
func (j *restoreJob) newClients(fromRegion string) (map[config.NodeID]*workerClient, error) {
	identity, err := credentials.NewAnonymousIdentity([]byte(j.Endpoints.CACertificate), j.Cluster.Cluster)
	if err != nil {
		return nil, err
	}
	clients := map[config.NodeID]*workerClient{}
	for _, id := range j.Nodes {
		node := j.Cluster.GetNode(id)
		clients[id] = &workerClient{name: node.Name, address: node.GetDialAddress(fromRegion), job: j, http: http.Client{Transport: &http.Transport{
			DialContext: (&net.Dialer{Timeout: connectTimeout}).DialContext, TLSClientConfig: identity.NewPeerClientConfig(id), TLSHandshakeTimeout: connectTimeout,
		}}}
	}
	return clients, nil
}

func encodeGob(value any) ([]byte, error) {
	var buffer bytes.Buffer
	err := gob.NewEncoder(&buffer).Encode(value)
	return buffer.Bytes(), err
}

func (m workerMethod[Request, Response]) callWorker(ctx context.Context, worker *workerClient, request Request) (response Response, _ error) {
	body, err := encodeGob(request)
	if err == nil {
		err = worker.postRequest(ctx, string(m), body, &response)
	}
	return response, err
}

func (c *workerClient) postRequest(ctx context.Context, path string, body []byte, result any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+c.address+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + c.job.Endpoints.Token}, releaseHeader: {describeRelease()}, jobHeader: {c.job.ID}}
	response, err := c.http.Do(request)
	if err != nil {
		return fmt.Errorf("%s: %w: %w", c.name, errNoAnswer, err)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		err = gob.NewDecoder(response.Body).Decode(result)
	}
	// A connection is reused only after its response has been read to the end.
	if rest, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		err = errors.New(string(bytes.TrimSpace(rest)))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.name, err)
	}
	return nil
}

func (m workerMethod[Request, Response]) registerHandler(mux *http.ServeMux, handle func(request Request) (Response, error)) {
	mux.HandleFunc("POST "+string(m), func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		var response Response
		err := gob.NewDecoder(httpRequest.Body).Decode(&request)
		if err == nil {
			response, err = handle(request)
		}
		if err == nil {
			err = gob.NewEncoder(writer).Encode(response)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		}
	})
}

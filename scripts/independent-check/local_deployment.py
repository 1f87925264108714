"""A cluster of `escrowdb init` and `escrowdb node` processes with TLS on loopback, and a recorder of its clients."""
import asyncio
import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import final

SCRIPT_DIRECTORY = Path(__file__).parent
# After this time, an idle cluster has converged and its statements are final.
SETTLE_SECONDS = 5


def iterate_free_ports() -> Iterator[int]:
    """Yields ports from $FIRST_PORT, or else below the ephemeral range, so that no outgoing connection takes that of a stopped node."""
    for port in range(int(os.environ.get("FIRST_PORT", random.randrange(10_000, 30_000))), 32_768):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        yield port


ports = iterate_free_ports()


@contextlib.contextmanager
def log_fault(record_directory: Path, *words: str) -> Iterator[None]:
    print(time.strftime("%X"), *words, flush=True)
    with open(record_directory / "faults.log", "a", buffering=1) as log:
        print(time.time(), *words, file=log)
        yield
        print(time.time(), "done", file=log)


class Links:
    """TCP proxies, each between two sites. They forward nothing to or from isolated_sites."""

    def __init__(self) -> None:
        self.isolated_sites: set[str] = set()
        self.loop = asyncio.new_event_loop()
        self.tasks: set[asyncio.Task | None] = set()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def add_proxy(self, target_address: str, sites: tuple[str, str]) -> str:
        """Returns the proxy's address."""
        port = next(ports)
        server = asyncio.start_server(partial(self.serve_connection, target_address, sites), "127.0.0.1", port)
        asyncio.run_coroutine_threadsafe(server, self.loop).result()
        return f"127.0.0.1:{port}"

    async def serve_connection(self, target_address: str, sites: tuple[str, str], reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        async def copy_stream(source: asyncio.StreamReader, destination: asyncio.StreamWriter) -> None:
            with contextlib.closing(destination), contextlib.suppress(OSError):
                while (data := await source.read(1 << 18)) and self.isolated_sites.isdisjoint(sites):
                    destination.write(data)
                    await destination.drain()

        # The event loop keeps only weak references to its tasks.
        self.tasks.add(asyncio.current_task())
        with contextlib.closing(writer), contextlib.suppress(OSError):
            target_reader, target_writer = await asyncio.open_connection(*target_address.split(":"))
            await asyncio.gather(copy_stream(reader, target_writer), copy_stream(target_reader, writer))
        self.tasks.remove(asyncio.current_task())


@final
class Deployment(contextlib.AbstractContextManager):
    """Each node has its own configuration, credentials and data under directory/NAME. binary is that of new processes."""

    def __init__(self, binary: str, directory: Path, links: Links, node_counts: dict[str, int], *init_flags: str) -> None:
        self.binary, self.directory = binary, directory
        self.record_directory, self.operator_directory = directory / "record", directory / "operator"
        self.endpoints_path, self.configuration_path = self.operator_directory / "endpoints.json", self.operator_directory / "cluster.json"
        self.processes: dict[str, subprocess.Popen] = {}
        self.links = links
        self.record_directory.mkdir(parents=True)
        hosts = [f"--host={region},127.0.0.1,tls,zone={'abc'[index % 3]},peer_port={next(ports)},http_port={next(ports)},grpc_port={next(ports)}"
                 for region, count in node_counts.items() for index in range(count)]
        hosts += [f"--host={region},127.0.0.1,witness,name={region}-witness,zone=c,peer_port={next(ports)}" for region, count in node_counts.items() if count == 3]
        subprocess.run([binary, "init", *hosts, "--output-dir", self.operator_directory, *init_flags], check=True, stdout=subprocess.DEVNULL)
        configuration = json.loads(self.configuration_path.read_text())
        self.nodes = {region["name"]: [node["name"] for node in region["nodes"]] for region in configuration["regions"]}
        for region in configuration["regions"]:
            for node in region["nodes"]:
                for source in set(node_counts) - {region["name"]}:
                    node.setdefault("peer_address_from", {})[source] = self.links.add_proxy(node["peer_address"], (source, region["name"]))
        self.configuration_path.write_text(json.dumps(configuration))

    def __enter__(self) -> "Deployment":
        for node in self.list_nodes(*self.nodes):
            shutil.copytree(self.operator_directory, self.directory / node)
            subprocess.run([*self.build_node_command(node, "node"), "--format"], check=True, capture_output=True)
        self.start_nodes(*self.nodes)
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def list_nodes(self, *targets: str) -> list[str]:
        return [node for target in targets for node in self.nodes.get(target, [target])]

    def build_node_command(self, node: str, subcommand: str) -> list[str | Path]:
        return [self.binary, subcommand, "--config", self.directory / node / "cluster.json", "--name", node, "--data-dir", self.directory / node / "data"]

    def run_command(self, *arguments: str | Path, check: bool = True, timeout_seconds: float = 180) -> str:
        return subprocess.run([self.binary, *arguments, "--endpoints", self.endpoints_path], check=check, stdout=subprocess.PIPE, text=True,
                              timeout=timeout_seconds).stdout

    def log_fault(self, *words: str) -> contextlib.AbstractContextManager[None]:
        return log_fault(self.record_directory, *words)

    def start_process(self, node: str, subcommand: str) -> None:
        with open(self.directory / f"{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(self.build_node_command(node, subcommand), stdout=log, stderr=log)

    def start_nodes(self, *targets: str) -> None:
        with self.log_fault("start", *targets):
            for node in self.list_nodes(*targets):
                self.start_process(node, "node")

    def stop_nodes(self, signal_number: int, *targets: str) -> None:
        with self.log_fault("kill", *targets):
            for node in self.list_nodes(*targets):
                self.processes[node].send_signal(signal_number)
            for node in self.list_nodes(*targets):
                self.processes.pop(node).wait()

    @contextlib.contextmanager
    def isolate_site(self, site: str, action: str = "isolate", end_action: str = "heal", heal_seconds: float = 0) -> Iterator[None]:
        region = site.removesuffix("-store")
        with self.log_fault(action, region):
            self.links.isolated_sites.add(site)
        yield
        with self.log_fault(end_action, region):
            self.links.isolated_sites.remove(site)
            time.sleep(heal_seconds)

    def build_recorder_command(self, *arguments: str | Path) -> list[str | Path]:
        return [sys.executable, SCRIPT_DIRECTORY / "remote_record.py", self.endpoints_path, self.record_directory, *arguments]

    def run_recorder(self, *arguments: str | Path) -> None:
        print(time.strftime("%X"), *arguments, flush=True)
        subprocess.run(self.build_recorder_command(*arguments), check=True)

    @contextlib.contextmanager
    def record_load(self, name: str) -> Iterator[None]:
        self.run_command("cluster", "wait")
        recorder = subprocess.Popen(self.build_recorder_command("load", name), start_new_session=True)
        try:
            yield
        except BaseException:
            # After SIGTERM, its clients would retry their writes for minutes on a cluster that has stopped.
            os.killpg(recorder.pid, signal.SIGKILL)
            raise
        recorder.terminate()
        if recorder.wait() != 0:
            raise RuntimeError(f"the recorder of load {name} exited with status {recorder.returncode}")
        time.sleep(SETTLE_SECONDS)

    def check_record(self) -> int:
        return subprocess.run([sys.executable, SCRIPT_DIRECTORY / "remote_check.py", self.record_directory], check=False).returncode

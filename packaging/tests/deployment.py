"""A small deployment, set up by the steps of docs/deploying.md."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from itertools import combinations, product
from pathlib import Path

from hosts import Host

from rankcast import Remote

SOURCES, KEEPERS, RELAYS = ["north-a", "north-b"], ["k1", "k2", "k3"], ["ridge", "valley"]
GATEWAYS = ["gateway", "harbour"]
ROLES = {"source": SOURCES, "keeper": KEEPERS, "relay": RELAYS, "receiver": GATEWAYS, "monitor": ["monitor"]}
NODES = {name: role for role, names in ROLES.items() for name in names}
ADDRESSES = {name: f"192.0.2.{number}" for number, name in enumerate([*NODES, "desk"], 1)}
PASSWORD = "correct horse battery"

API = """
[api]
publish = ["cert:desk"]
subscribe = ["cert:desk", "user:nobody"]
operate = ["cert:desk"]

[api.tls]
listen = "{address}:7443"
certificate = "tls.pem"
key = "tls.key"
client_ca = "ca.pem"
"""
CONSOLE = """
[console]
listen = "{address}:8470"

[console.remote]
certificate = "tls.pem"
key = "tls.key"
user = "operator"
password_file = "console.password"
"""


class Deployment:
    """`desk` is the operator's machine. The test's own clients use its certificate."""

    def __init__(self, disks: Path) -> None:
        self._disks = disks
        self.hosts: dict[str, Host] = {}
        self.keys: dict[str, str] = {}

    def __getitem__(self, name: str) -> Host:
        return self.hosts[name]

    def set_up(self) -> None:
        for name in ADDRESSES:
            self.unbox(name)
        with ThreadPoolExecutor() as threads:
            list(threads.map(Host.install, self.hosts.values()))
        desk = self["desk"]
        deployment, operator = desk.follow("keygen deployment").split()
        self.keys = {name: self[name].follow("keygen node") for name in NODES}
        (desk.home / "topology.toml").write_text(self._topology(deployment, operator))
        desk.follow("topology sign")
        desk.follow("grid-ca")
        self._certify(desk)
        for name in NODES:
            self.configure(name)
        with ThreadPoolExecutor() as threads:
            list(threads.map(self.start, NODES))

    def unbox(self, name: str) -> Host:
        disk = self._disks / f"host{len(list(self._disks.iterdir()))}"
        self.hosts[name] = Host(name, ADDRESSES[name], disk)
        return self[name]

    def _topology(self, deployment: str, operator: str) -> str:
        text = f"deployment = '{deployment}'\noperators = ['{operator}']\n"
        text += f"[[stream]]\nname = 'north'\nsources = {SOURCES}\nkeepers = {KEEPERS}\nrate = 200\n"
        for name, role in NODES.items():
            text += f"[[node]]\nname = '{name}'\nrole = '{role}'\naddress = '{ADDRESSES[name]}:7000'\n"
            text += f"key = '{self.keys[name]}'\n"
        edge = [name for name in NODES if name not in RELAYS]
        for a, b in [*product(SOURCES, KEEPERS), *combinations(KEEPERS, 2), *product(edge, RELAYS)]:
            # Plans prefer ridge, so a liar there has something to spoil.
            text += f"[[link]]\nname = '{a}--{b}'\nends = {[a, b]}\ndelay_ms = {5 if b == 'valley' else 1}\n"
        return text

    def _certify(self, host: Host) -> None:
        desk = self["desk"]
        host.follow("subjectAltName")
        counter = desk.home / "requests" / host.name
        counter.mkdir(parents=True, exist_ok=True)
        for file in host.home / "tls.csr", desk.home / "ca.pem", desk.home / "ca.key":
            shutil.copy(file, counter)
        desk.run(f"cd requests/{host.name}\n" + desk.manual("-CAkey"))
        for name in "tls.pem", "ca.pem":
            shutil.copy(counter / name, host.home)

    def configure(self, name: str) -> None:
        host, settings = self[name], f'name = "{name}"\nmetrics = "{{address}}:9477"\n'
        folder = f"/var/lib/rankcast/{name}"
        if name not in KEEPERS + RELAYS:
            self._certify(host)
            host.follow("-m 600")
            settings += API
        if name == "monitor":
            host.run(f"umask 077; echo {PASSWORD} | sudo -u rankcast tee {folder}/console.password")
            settings += CONSOLE
        (host.root / folder.lstrip("/") / "node.toml").write_text(settings.format(address=host.address))

    def start(self, name: str) -> None:
        shutil.copy(self["desk"].home / "topology.signed", self[name].home)
        self[name].follow("-m 644 topology.signed")
        self[name].follow("systemctl enable")

    def operate(self, script: str) -> str:
        return self["desk"].run(self["desk"].manual("export RANKCAST_CA") + script)

    def list_key(self, name: str, key: str, wait: str = "--all --wait 40s") -> None:
        file = self["desk"].home / "topology.toml"
        file.write_text(file.read_text().replace(self.keys[name], key))
        self.keys[name] = key
        self.operate(f"rankcast topology apply --yes --via tls://{ADDRESSES['monitor']}:7443 {wait}")

    def rotate(self, name: str) -> None:
        self.list_key(name, self[name].run(f"sudo rankcast keygen rotate /var/lib/rankcast/{name}"))

    def remote(self, name: str) -> Remote:
        home = self["desk"].home
        return Remote(f"{ADDRESSES[name]}:7443", home / "ca.pem", home / "tls.pem", home / "tls.key")

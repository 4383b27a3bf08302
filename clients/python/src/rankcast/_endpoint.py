"""Where a node listens."""

import os
from collections.abc import Iterable
from dataclasses import dataclass
from typing import TypeAlias

from . import _native


@dataclass(frozen=True)
class Remote:
    """A node at `host:port`, with the PEM files for mutual TLS. Each connection reads them again."""

    address: str
    ca: str | os.PathLike[str]
    certificate: str | os.PathLike[str]
    key: str | os.PathLike[str]

    def __str__(self) -> str:
        return self.address


Endpoint: TypeAlias = str | os.PathLike[str] | Remote
"""The folder of a node on this machine, its socket, or a `Remote`."""


def to_native(node: Endpoint) -> _native.Endpoint:
    if isinstance(node, Remote):
        return _native.Endpoint.remote(node.address, node.ca, node.certificate, node.key)
    return _native.Endpoint.local(node)


def all_to_native(nodes: Iterable[Endpoint]) -> list[_native.Endpoint]:
    # A string is iterable too, and would pass for a list of one-letter folders.
    if listed := [to_native(node) for node in ([nodes] if isinstance(nodes, str) else nodes)]:
        return listed
    raise ValueError("list at least one node")

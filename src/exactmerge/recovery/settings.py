"""Finds the settings of the cluster that is to be recovered."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from exactmerge.deploy.local_plan import read_plan
from exactmerge.deploy.member.config import MemberConfig, load_member_config
from exactmerge.errors import Refused
from exactmerge.server.node.config import NodeConfig, load_config


@dataclass(frozen=True)
class Settings:
    nodes: list[NodeConfig]
    member_file: Path | None  # any member's ledger.toml
    are_here: bool  # whether the nodes' folders are this machine's
    local: Path | None = None  # the folder of `exactmerge up`

    @classmethod
    def of_folder(cls, dir: Path) -> "Settings":
        """That of `up`, or of `cluster init`."""
        dir = Path(dir).resolve()
        is_local = read_plan(dir) is not None
        hosts = dir if is_local else dir / "hosts"
        if not (nodes := list(map(load_config, sorted(hosts.glob("*/node.toml"))))):
            raise Refused(f"there is no cluster in {dir}; give the folder of `exactmerge up` or of `cluster init`")
        return cls(nodes, min(hosts.glob("*/ledger.toml"), default=None), is_local, dir if is_local else None)

    @classmethod
    def of_files(cls, nodes: Sequence[Path], member: Path | None) -> "Settings":
        beside = nodes[0].with_name("ledger.toml")
        return cls(list(map(load_config, nodes)), member or (beside if beside.exists() else None), are_here=True)

    @property
    def member(self) -> MemberConfig:
        if self.member_file is None:
            raise Refused("the ledger is on etcd, so give any member's ledger.toml with --member-config")
        return load_member_config(self.member_file)

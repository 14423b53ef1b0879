"""Finds the settings of the cluster that is to be recovered."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from exactmerge.deploy import bundle
from exactmerge.deploy.local_plan import read_plan
from exactmerge.deploy.member.config import MemberConfig, load_member_config
from exactmerge.errors import Refused
from exactmerge.formats.documents import decode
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
        if read_plan(dir) is not None and (nodes := list(map(load_config, sorted(dir.glob("*/node.toml"))))):
            return cls(nodes, min(dir.glob("*/ledger.toml"), default=None), are_here=True, local=dir)
        if not (record := dir / bundle.RECORD_FILE).exists():
            raise Refused(f"there is no cluster in {dir}; give the folder of `exactmerge up` or of `cluster init`")
        member_file = bundle.member_file(dir)
        hosts = decode(record.read_bytes(), bundle.Record, str(record)).nodes  # A replaced one may still have a folder.
        return cls([load_config(dir / "hosts" / host.name / "node.toml") for host in hosts], member_file, False)

    @classmethod
    def of_files(cls, nodes: Sequence[Path], member: Path | None) -> "Settings":
        beside = nodes[0].with_name("ledger.toml")
        return cls(list(map(load_config, nodes)), member or (beside if beside.exists() else None), are_here=True)

    @property
    def member(self) -> MemberConfig:
        if self.member_file is None:
            raise Refused("the ledger is on etcd, so give any member's ledger.toml with --member-config")
        return load_member_config(self.member_file)

"""A service runs as a user of its own, and an operator who repairs it is often root."""

import os
import pwd
from contextlib import suppress
from pathlib import Path

from exactmerge.errors import Refused


def require_same_user(*made_by_service: Path) -> None:
    """Root would leave files that the service cannot open. The first path that exists tells whose service it is."""
    path = next((path for path in made_by_service if path.exists()), None) if os.geteuid() == 0 else None
    if path and (owner := path.stat().st_uid):
        user = str(owner)
        with suppress(KeyError):
            user = pwd.getpwuid(owner).pw_name
        raise Refused(
            f"{path} belongs to the user {user}, who could not open the files that root would write; "
            f"put `runuser -u {user} --` before this command. Nothing was changed"
        )


def require_access(folder: Path) -> None:
    """Otherwise data that belongs to another user would be taken for data that is gone."""
    paths = [folder] if folder.exists() else []
    if paths and os.statvfs(folder).f_flag & os.ST_RDONLY:
        raise Refused(f"{folder} is on a read-only file system; mend its disk, and mount it for writing")
    for path in paths:
        if not os.access(path, os.R_OK | os.W_OK, effective_ids=True):
            raise Refused(f"this user may not read and write {path}; give it {folder} with `chown -R`")
        if path.is_dir():
            paths += path.iterdir()

"""pull.tar, as other tools see its files."""

import io
import tarfile

from tests.ops.tools import request


def test_its_files_are_dated_as_their_version_so_that_rsync_copies_them(federation):
    federation.advance()
    path = f"/v1/models/{federation.model}/versions/1/pull.tar?rank=2"
    answer = request(federation.cluster.url, "GET", path, federation.cluster.admin_token)
    published_at = federation.admin.model_status(federation.model).versions[-1].published_at
    with tarfile.open(fileobj=io.BytesIO(answer.body)) as archive:
        assert {member.mtime for member in archive} == {int(published_at)}

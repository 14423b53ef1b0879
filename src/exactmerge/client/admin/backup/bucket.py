"""A backup in S3, or in a store that speaks it. The endpoint, region and keys are those of boto3's usual settings."""

import base64
import contextlib
import hashlib
import io
from collections.abc import Iterator
from typing import Any

import boto3
from boto3.s3.transfer import TransferConfig
from botocore import exceptions
from botocore.config import Config
from urllib3.exceptions import SSLError

from exactmerge.client.admin.backup.store import Unfetched
from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.formats.pack import Buffer
from exactmerge.limits import MIB

TRIES = 5
CHUNK_BYTES = 64 << 10  # A cut loses the one that it falls in.
CLIENT = Config(
    retries={"mode": "standard", "total_max_attempts": TRIES},
    connect_timeout=20,
    max_pool_connections=16,
    # Blobs and snapshots have hashes of their own, and botocore crashes on an error that comes with a checksum.
    response_checksum_validation="when_required",
    request_checksum_calculation="when_required",  # Some stores keep the frames that carry one as part of the object.
)
TRANSFER = TransferConfig(multipart_threshold=64 * MIB, multipart_chunksize=64 * MIB, use_threads=False)
# boto3 repeats a request by itself, but not once it has handed over the body.
CUT_BODY = (exceptions.ResponseStreamingError, exceptions.IncompleteReadError, exceptions.ReadTimeoutError, SSLError)


@contextlib.contextmanager
def _as_os_errors() -> Iterator[None]:
    """As a folder raises them. A ConnectionError is one that may pass."""
    try:
        yield
    except exceptions.ClientError as error:
        status = error.response["ResponseMetadata"]["HTTPStatusCode"]
        # The repeat of a request that has completed an upload no longer finds it.
        may_pass = status >= 500 or status == 429 or error.response["Error"].get("Code") == "NoSuchUpload"
        raise (ConnectionError if may_pass else OSError)(str(error)) from error
    except (exceptions.ConnectionError, exceptions.HTTPClientError, *CUT_BODY) as error:
        raise ConnectionError(str(error)) from error
    except (exceptions.BotoCoreError, ValueError) as error:  # An endpoint that is no URL gives a ValueError.
        raise OSError(str(error)) from error


@contextlib.contextmanager
def bucket_errors(url: str, job: str) -> Iterator[None]:
    try:
        yield
    except ConnectionError as error:
        raise Unavailable(f"{job} cannot reach {url}: {error}") from error
    except OSError as error:
        raise ExactMergeError(f"{job} cannot use {url}: {error}") from error


def _add_md5(params: dict[str, Any], **_: object) -> None:
    """A bucket under Object Lock takes no data without a checksum. This one is a header, and frames nothing."""
    body, md5 = params["Body"], hashlib.md5(usedforsecurity=False)
    while chunk := body.read(MIB):
        md5.update(chunk)
    body.seek(0)
    params["ContentMD5"] = base64.b64encode(md5.digest()).decode()


class Bucket:
    def __init__(self, url: str) -> None:
        self._url = url
        self._bucket, _, self._prefix = f"{url}/".removeprefix("s3://").partition("/")
        with _as_os_errors():
            self._client = boto3.Session().client("s3", config=CLIENT)
        for operation in ("PutObject", "UploadPart"):
            self._client.meta.events.register(f"before-parameter-build.s3.{operation}", _add_md5)

    def __str__(self) -> str:
        return self._url

    def close(self) -> None:
        self._client.close()

    @_as_os_errors()
    def put(self, name: str, data: Buffer) -> None:
        self._client.upload_fileobj(io.BytesIO(data), self._bucket, self._prefix + name, Config=TRANSFER)

    def get(self, name: str) -> Buffer | None:
        """A store reports a bad disk as it does an outage, with status 503 or a cut body. A listing tells which."""
        for _ in range(2):  # An outage may end between a read and its listing.
            try:
                return self._read(name)
            except ConnectionError as error:
                cause = str(error)
            self.list("")
        raise Unfetched(f"{self}/{name} cannot be read, though the store answers other requests: {cause}")

    @_as_os_errors()
    def _read(self, name: str) -> Buffer | None:
        """It goes on where a body was cut, for as long as that gets it further."""
        data, tag, furthest, tries_left = bytearray(), "", 0, TRIES
        while True:
            rest = {"Range": f"bytes={len(data)}-", "IfMatch": tag} if data and tag else {}
            try:
                answer = self._client.get_object(Bucket=self._bucket, Key=self._prefix + name, **rest)
            except self._client.exceptions.NoSuchKey:
                return None
            except exceptions.ClientError as error:
                if not (data and error.response["ResponseMetadata"]["HTTPStatusCode"] in (412, 416)):
                    raise
                data.clear()  # The object was replaced.
                continue
            tag = answer.get("ETag", "")
            if "ContentRange" not in answer:
                data.clear()
            try:
                with contextlib.closing(answer["Body"]) as body:
                    while chunk := body.read(CHUNK_BYTES):
                        data += chunk
                return data
            except CUT_BODY:
                tries_left, furthest = TRIES if len(data) > furthest else tries_left - 1, max(furthest, len(data))
                if not tries_left:
                    raise

    @_as_os_errors()
    def list(self, area: str) -> dict[str, int]:
        prefix, sizes = self._prefix + area, dict[str, int]()
        pages = self._client.get_paginator("list_objects_v2")
        for page in pages.paginate(Bucket=self._bucket, Prefix=prefix, Delimiter="/"):
            sizes |= {each["Key"].removeprefix(prefix): each["Size"] for each in page.get("Contents", ())}
            sizes |= {each["Prefix"].removeprefix(prefix)[:-1]: 0 for each in page.get("CommonPrefixes", ())}
        sizes.pop("", None)  # A web console makes a folder as an empty object of that name.
        return sizes

    @_as_os_errors()
    def delete(self, name: str) -> bool:
        answer = self._client.delete_object(Bucket=self._bucket, Key=self._prefix + name)
        return bool(answer["ResponseMetadata"]["RetryAttempts"])

"""Checks a version against the uploads that it was made from."""

from exactmerge.client.admin.audit.comparing import MatrixCheck
from exactmerge.client.admin.audit.findings import Audit, audit
from exactmerge.client.admin.audit.recomputing import Counted

__all__ = ["Audit", "Counted", "MatrixCheck", "audit"]

"""`exactmerge audit`."""

import argparse
from collections import Counter
from typing import TYPE_CHECKING

from exactmerge.cli.common import EXIT_ERROR, Commands, add_command, open_admin, show, spare_blas_threads, table

if TYPE_CHECKING:
    from exactmerge.client.admin.audit import Audit

EXIT_CODES = {"passed": 0, "failed": EXIT_ERROR, "incomplete": 5}


def register(commands: Commands) -> None:
    help = "list who counted in a version, check every copy, and recompute it in float64"
    parser = add_command(commands, "audit", help, _audit, connects=True)
    parser.add_argument("model", help="the model's name")
    parser.add_argument("--version", type=int, help="by default the newest")
    parser.epilog = (
        "Exits with 1 on a mismatch or damage, and with 5 if what the version was made from is no longer kept."
    )


def _text(audit: "Audit") -> str:
    lines = [f"Version {audit.version} of {audit.model}, manifest {audit.manifest}"]
    if audit.restores is not None:
        lines.append(f"It restores the weights of version {audit.restores}.")
    if audit.counted:
        rows = [
            (item.site, f"{item.examples:,}", f"{item.weight:.4%}", f"{item.rounding_error:.1%}", item.upload[:16])
            for item in audit.counted
        ]
        lines.append(table([("site", "examples", "weight", "rounded by", "upload"), *rows], "  "))
    if audit.rounding_error:
        lines.append(f"The sites' rounding comes to {audit.rounding_error:.2%} of the mean update.")
    lines += [f"Set aside by an admin or a withdrawal: {receipt.site}" for receipt in audit.dropped]
    states = Counter(copy.state for copy in audit.copies)
    lines.append(f"Copies: {', '.join(f'{count:,} {state}' for state, count in states.items())}.")
    if audit.matrices:
        worst = max(audit.matrices, key=lambda check: check.error)
        lines.append(f"Recomputed {len(audit.matrices)} matrices. Largest error: {worst.error:.1e}, in {worst.module}.")
    if audit.not_recomputed:
        lines.append(f"{'The rest is not' if audit.matrices else 'Not'} recomputed: {audit.not_recomputed}.")
    lines += [f"PROBLEM: {problem}" for problem in audit.problems]
    return "\n".join([*lines, f"The audit {'is ' * (audit.verdict == 'incomplete')}{audit.verdict}."])


def _audit(args: argparse.Namespace) -> int:
    spare_blas_threads()
    from exactmerge.client.admin.audit import audit

    result = audit(open_admin(args), args.model, args.version)
    show(args, result, _text(result))
    return EXIT_CODES[result.verdict]

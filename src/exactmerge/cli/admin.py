"""The admin's commands for models, sites, rounds and versions."""

import argparse
from collections.abc import Callable
from pathlib import Path
from typing import Any

from exactmerge.cli.common import (
    Commands,
    Run,
    add_command,
    add_group,
    assignments,
    connection,
    duration,
    names,
    open_admin,
    show,
    spare_blas_threads,
    table,
    which_version,
)
from exactmerge.cli.status import moment, policy_text
from exactmerge.errors import Refused


def _or_none(parse: Callable[[str], object]) -> Callable[[str], object]:
    def value(text: str) -> object:
        return None if text.lower() == "none" else parse(text)

    return value


def _close_at(text: str) -> int | str:
    if not (text.isdecimal() or text.lower() == "all"):
        raise argparse.ArgumentTypeError("give a number of sites, all or none")
    return int(text) if text.isdecimal() else "all"


def _patterns(text: str) -> list[str]:
    return [] if text.lower() == "none" else names(text)


POLICY: dict[str, tuple[Callable[[str], object], str, str]] = {
    "round_every": (_or_none(duration), "TIME", "close each round this long after it opens, such as 20m, or none"),
    "close_at": (_or_none(_close_at), "N", "close a round once this many sites have uploaded; or all, or none"),
    "sample": (_or_none(int), "N", "ask only so many sites to train each round, in fair turns; or none"),
    "min_sites": (_or_none(int), "N", "the fewest sites behind each change; none (at first) for 3, or all if fewer"),
    "upload_tolerance": (float, "X", "how far a site may round its update, relative to its norm (at first 0)"),
    "max_update": (float, "X", "the largest update to a matrix, in multiples of its norm (at first 1)"),
    "max_examples": (_or_none(int), "N", "the most weight that a site may claim, or none"),
    "keep_versions": (int, "N", "how many versions stay, besides pinned ones (at first 8)"),
    "keep_uploads": (int, "N", "for how many published rounds uploads stay, for audits (at first 2)"),
    "token_lifetime": (_or_none(duration), "TIME", "how long a site's token lasts unrenewed, such as 30d, or none"),
    "best": (_or_none(str), "METRIC", "keep the version that sites score best: loss, NAME:max, NAME:min or none"),
    "plateau": (_or_none(int), "N", "end the programme once so many versions are no better than the best; or none"),
    "own_code": (_patterns, "PATTERN,...", "the hooks and patches that sites may allow: * (at first), or none"),
    "settings": (assignments, "NAME=VALUE,...", "what all sites are told, such as learning_rate=2e-4; or none"),
}
SWITCHES = {
    "seal_uploads": "let nobody read an upload, not even for an audit or a backup",
    "hold": "a merged version waits for `round approve`",
    "accept_exposure": "publish a version though other sites can work out one site's update from it",
    "refuse_outliers": "refuse an update that is far larger than those of like rank",
    "allow_unverified": "take pushes that have no proof of their start, from all sites",
}


def register(commands: Commands) -> None:
    _register_models(add_group(commands, "model", "create or delete a model, or change its policy"))
    _register_sites(add_group(commands, "site", "enrol sites and manage their tokens"))

    export = add_model_command(commands, "export", "write a version as a Hugging Face folder", _export)
    export.add_argument("--out", required=True, metavar="FOLDER", help="a new folder, or an earlier export")
    export.add_argument("--version", type=which_version, help="a number, or best (by default the newest)")
    export.add_argument("--held", action="store_true", help="the version that waits for approval")
    export.add_argument(
        "--dtype", help="bfloat16, float16, float32 or float64 (by default the checkpoint's; float32 for --lora)"
    )
    export.add_argument("--adapter", action="store_true", help="write base/ and adapter/ instead of merged weights")
    export.add_argument(
        "--lora", type=int, metavar="RANK", help="write the best adapter of this rank for the original base"
    )

    versions = add_group(commands, "version", "list, pin and unpin versions")
    add_model_command(versions, "list", "list the versions that are kept", _list_versions)
    for name, help in (("pin", "keep a version however old it gets"), ("unpin", "let a pinned version expire")):
        pin = add_model_command(versions, name, help, _pin)
        pin.add_argument("version", type=int)
        pin.set_defaults(pinned=name == "pin")


def add_model_command(commands: Commands, name: str, help: str, run: Run) -> argparse.ArgumentParser:
    parser = add_command(commands, name, help, run, connects=True)
    parser.add_argument("model", help="the model's name")
    return parser


def _register_models(commands: Commands) -> None:
    create = add_model_command(commands, "create", "upload a base checkpoint as version 0", _create)
    create.add_argument("--base", required=True, help="a checkpoint's folder, or its name on the Hugging Face Hub")
    create.add_argument(
        "--targets", type=names, metavar="A,B", help="name endings (by default every linear layer but the output head)"
    )
    create.add_argument(
        "--like", metavar="MODEL", help="copy that model's settings, policy, extras and largest rank, unless given"
    )
    create.add_argument("--max-rank", type=int, metavar="N", help="the largest rank of a site (default 64)")
    create.add_argument(
        "--extras",
        type=lambda text: [] if text == "none" else names(text),
        metavar="A,B",
        help="modules that sites train whole, `bias` for all biases, or `none`",
    )
    create.add_argument(
        "--task", help="add a head that sites train, as for text-classification or token-classification"
    )
    create.add_argument("--labels", type=_labels, metavar="A,B", help="the names of the head's labels, or their number")
    create.add_argument(
        "--site-dtype",
        metavar="DTYPE",
        help="of what sites pull (by default the checkpoint's); bfloat16 is the cheapest",
    )
    create.add_argument("--tile-weights", type=int, metavar="N", help="the most weights in a shard (default 2**24)")
    for parser in (
        create,
        add_model_command(commands, "policy", "show or change the rules of a model's rounds", _policy),
    ):
        for name, (parse, metavar, help) in POLICY.items():
            option = "--" + name.replace("_", "-")
            parser.add_argument(option, type=parse, metavar=metavar, help=help, default=argparse.SUPPRESS)
        for name, help in SWITCHES.items():
            option = "--" + name.replace("_", "-")
            parser.add_argument(option, action=argparse.BooleanOptionalAction, help=help, default=argparse.SUPPRESS)
    delete = add_model_command(
        commands, "delete", "delete a model for good, with its versions, uploads and sites", _delete
    )
    delete.add_argument("--id", help="the model's id; without it, the command only says what it would delete")


def _register_sites(commands: Commands) -> None:
    def add(name: str, help: str, run: Run) -> argparse.ArgumentParser:
        parser = add_model_command(commands, name, help, run)
        parser.add_argument("site", help="the site's name")
        return parser

    enrol = add("add", "enrol a site and print its token", _add_site)
    enrol.add_argument("--max-examples", type=int, metavar="N", help="the most weight that this site may claim")
    for parser in (enrol, add("rotate", "print a new token for a site, and end its old one", _rotate)):
        parser.add_argument(
            "--kit", type=Path, metavar="DIR", help="put the token in a new folder, with a site's set-up"
        )
    add("revoke", "end a site's token", _revoke)
    add_model_command(commands, "confirm", "unlock the sites after a restore, once their tokens are checked", _confirm)
    take = add_model_command(commands, "take-over", "move another model's sites here, with their tokens", _take_over)
    take.add_argument("--from", dest="source", required=True, metavar="MODEL", help="the model that has them now")
    take.add_argument(
        "--accept-differences", action="store_true", help="move them even if settings, safeguards or extras differ"
    )
    cap = add("cap", "limit the weight that a site may claim", _cap)
    cap.add_argument("max_examples", type=_or_none(int), help="a number of examples, or none")


def _given_policy(args: argparse.Namespace) -> dict[str, Any]:
    return {name: getattr(args, name) for name in (*POLICY, *SWITCHES) if hasattr(args, name)}


def _labels(text: str) -> list[str] | int:
    return int(text) if text.isdecimal() else names(text)


def _create(args: argparse.Namespace) -> None:
    spare_blas_threads()
    admin = open_admin(args)
    head = {"extras": args.extras, "task": args.task, "labels": args.labels}
    model = admin.create_model(
        args.model,
        args.base,
        args.targets,
        like=args.like,
        max_rank=args.max_rank,
        site_dtype=args.site_dtype,
        tile_weights=args.tile_weights,
        **head,
        **_given_policy(args),
    )
    cost = admin.round_cost(args.model)
    show(args, model, f"Created {model.name} with {model.matrices} matrices. {policy_text(model.policy)}\n{cost}")


def _delete(args: argparse.Namespace) -> None:
    admin = open_admin(args)
    if args.id is None:
        model = admin.model_status(args.model)
        loss = (
            f"version {model.version} and all earlier ones, every upload, and the tokens of its sites ({model.sites:,})"
            if model.version is not None
            else "what has been sent of its unfinished base"
        )
        raise Refused(
            f"deleting {model.name} destroys {loss}, and any of its files that were kept to undo a recovery. "
            f"To go ahead: exactmerge model delete {model.name} --id {model.id}"
        )
    admin.delete_model(args.model, args.id)
    text = f"The model {args.model} with the id {args.id} is deleted. A node that is down erases its share on return."
    show(args, {"model": args.model, "id": args.id, "deleted": True}, text)


def _policy(args: argparse.Namespace) -> None:
    import msgspec

    admin, changes = open_admin(args), _given_policy(args)
    policy = admin.set_policy(args.model, **changes) if changes else admin.model_status(args.model).policy
    rows = [(name, "none" if value is None else value) for name, value in msgspec.structs.asdict(policy).items()]
    show(args, policy, f"{policy_text(policy)}\n{table(rows, '  ')}")


def _give_token(args: argparse.Namespace, issue: Callable[[], str]) -> None:
    if args.kit is None:
        return show(args, {"model": args.model, "site": args.site, "token": (token := issue())}, token)
    from exactmerge.client.http.addresses import parse_urls
    from exactmerge.deploy import kit

    (url, _, ca), folder = connection(args), args.kit.expanduser()
    kit.make_folder(folder)
    kit.write(folder, parse_urls(url), issue(), Path(ca).expanduser() if ca else None)
    text = (
        f"The kit of {args.site} is in {folder}. It holds the token, and names the cluster as {url}.\n"
        "Add the wheel that `make dist` builds, and send the folder by a private way."
    )
    show(args, {"model": args.model, "site": args.site, "kit": folder}, text)


def _add_site(args: argparse.Namespace) -> None:
    _give_token(args, lambda: open_admin(args).add_site(args.model, args.site, args.max_examples))


def _rotate(args: argparse.Namespace) -> None:
    _give_token(args, lambda: open_admin(args).rotate_token(args.model, args.site))


def _revoke(args: argparse.Namespace) -> None:
    open_admin(args).revoke_token(args.model, args.site)
    show(args, {"model": args.model, "site": args.site, "revoked": True}, f"Revoked the token of {args.site}.")


def _confirm(args: argparse.Namespace) -> None:
    admin = open_admin(args)
    admin.confirm_sites(args.model)
    valid = admin.model_status(args.model).sites
    show(
        args, {"model": args.model, "sites": valid}, f"The sites of {args.model} are unlocked; valid tokens: {valid:,}."
    )


def _take_over(args: argparse.Namespace) -> None:
    taken = open_admin(args).take_over_sites(args.model, args.source, accept_differences=args.accept_differences)
    text = f"{args.model} has taken over {taken.moved:,} of the sites of {args.source}."
    if taken.stayed:
        text += f" These stay, since {args.model} has sites of their names: {', '.join(taken.stayed)}"
    show(args, taken, text)


def _cap(args: argparse.Namespace) -> None:
    over = open_admin(args).cap_site(args.model, args.site, args.max_examples)
    limit = "has no cap of its own" if args.max_examples is None else f"may claim up to {args.max_examples:,} examples"
    result = {"model": args.model, "site": args.site, "max_examples": args.max_examples, "over_cap": over}
    show(args, result, f"{args.site} {limit}.")


def _export(args: argparse.Namespace) -> None:
    spare_blas_threads()
    options = {"adapter": args.adapter, "held": args.held, "lora": args.lora}
    done = open_admin(args).export(args.model, args.out, args.version, args.dtype, **options)
    text = f"Exported version {done.version} of {args.model} to {done.folder}.\nManifest: {done.manifest}"
    if done.left_out is not None:
        text += f"\nRank {args.lora} leaves out {100 * done.left_out:.3g}% of the change, in Frobenius norm."
    show(args, done, text)


def _list_versions(args: argparse.Namespace) -> None:
    from exactmerge.client.units import size_text

    versions = open_admin(args).model_status(args.model).versions
    rows: list[tuple[object, ...]] = [("version", "published", "sites", "error", "download", "")]
    for v in versions:
        notes = ["pinned"] * v.pinned + [f"restores {v.restores}"] * (v.restores is not None)
        size = size_text(v.download_bytes)
        rows.append((v.version, moment(v.published_at), v.sites, f"{v.error:.1e}", size, ", ".join(notes)))
    show(args, versions, table(rows))


def _pin(args: argparse.Namespace) -> None:
    admin = open_admin(args)
    (admin.pin if args.pinned else admin.unpin)(args.model, args.version)
    text = f"Version {args.version} of {args.model} is {'pinned' if args.pinned else 'no longer pinned'}."
    if not args.pinned and admin.latest(args.model).best == args.version:
        text += " It stays while it is the best version."
    show(args, {"model": args.model, "version": args.version, "pinned": args.pinned}, text)

"""The commands by which an admin watches and steers a model's sites."""

import argparse
from collections.abc import Mapping
from typing import Any

from exactmerge.cli.admin import add_model_command
from exactmerge.cli.common import Commands, add_group, assignments, open_admin, show, table
from exactmerge.cli.status import moment

CHANGES_HELP = "such as learning_rate=1e-4; NAME=none removes one"


def register(commands: Commands) -> None:
    models = add_group(commands, "model", "create or delete a model, or change its policy")
    add_model_command(models, "pause", "have the sites stop training, and close no round", _pause)
    add_model_command(models, "resume", "go on after a pause; the round gets its whole time again", _resume)
    central = add_model_command(models, "set", "change some settings for all sites, and keep the others", _set)
    central.set_defaults(site=None)
    sites = add_group(commands, "site", "enrol sites and manage their tokens")
    add_model_command(sites, "list", "list the sites, with their states, errors and last uploads", _list)
    own = add_model_command(sites, "set", "give one site settings in place of the model's", _set)
    pause = add_model_command(sites, "pause", "go on without a site, which waits and keeps its token", _pause_site)
    resume = add_model_command(sites, "resume", "let a paused site take part again", _resume_site)
    for parser in (own, pause, resume):
        parser.add_argument("site", help="the site's name")
    for parser in (central, own):
        parser.add_argument("changes", nargs="+", type=_changes, metavar="NAME=VALUE", help=CHANGES_HELP)


def _changes(text: str) -> dict[str, Any]:
    if not (given := assignments(text)):
        raise argparse.ArgumentTypeError("give NAME=VALUE, or NAME=none to remove one")
    return {name: None if str(value).lower() in ("none", "") else value for name, value in given.items()}


def _settings_text(settings: Mapping[str, object]) -> str:
    return " ".join(f"{name}={value}" for name, value in settings.items())


def _pause(args: argparse.Namespace) -> None:
    open_admin(args).pause(args.model)
    text = f"{args.model} is paused. Its sites push what they have, and wait for `exactmerge model resume`."
    show(args, {"model": args.model, "paused": True}, text)


def _resume(args: argparse.Namespace) -> None:
    open_admin(args).resume(args.model)
    show(args, {"model": args.model, "paused": False}, f"{args.model} is running.")


def _pause_site(args: argparse.Namespace) -> None:
    admin = open_admin(args)
    admin.pause_site(args.model, args.site)
    text = f"{args.site} is paused. An upload that is accepted already still counts, unless you run `round exclude`."
    model = admin.model_status(args.model)
    if (left := model.sites - len(model.paused_sites)) < model.min_sites:
        text += f"\nRounds now wait, since they need {model.min_sites:,} sites (min_sites) and {left:,} are not paused."
    show(args, {"model": args.model, "site": args.site, "paused": True}, text)


def _resume_site(args: argparse.Namespace) -> None:
    open_admin(args).resume_site(args.model, args.site)
    show(args, {"model": args.model, "site": args.site, "paused": False}, f"{args.site} takes part again.")


def _set(args: argparse.Namespace) -> None:
    changes = {name: value for given in args.changes for name, value in given.items()}
    now = open_admin(args).change_settings(args.model, changes, site=args.site)
    whose = f"{args.site}'s own settings" if args.site else f"The settings of {args.model}"
    show(args, now, f"{whose}: {_settings_text(now) or 'none'}")


def _list(args: argparse.Namespace) -> None:
    if not (sites := open_admin(args).sites(args.model)):
        return show(args, sites, f"{args.model} has no sites; enrol one with `exactmerge site add`.")
    uploads = ("expires", "cap", "last round", "examples", "accepted")
    headings = ("site", "token", *uploads, "state", "last seen", "counted in", "settings", "last error")
    rows: list[tuple[object, ...]] = [headings]
    for site in sites:
        last = (site.receipt.round, site.receipt.examples) if site.receipt else ("-", "-")
        upload = (moment(site.expires_at), site.max_examples or "-", *last, moment(site.accepted_at))
        presence = (site.state, moment(site.last_seen), f"{site.counted} of {site.recent_rounds}")
        token = "revoked" if site.revoked else "expired" if site.expired else "valid"
        token = "unconfirmed" if token == "valid" and site.unconfirmed else token
        token = "paused" if token == "valid" and site.paused else token
        token = f"moved to {site.moved_to}" if site.moved_to else token
        error = f"{moment(site.last_error_at)}: {site.last_error}" if site.last_error else "-"
        rows.append((site.name, token, *upload, *presence, _settings_text(site.settings) or "-", error))
    show(args, sites, table(rows))

"""The OpenAPI description, made from the route table so that the two cannot differ."""

import inspect
import re
from collections.abc import Sequence
from importlib.metadata import version
from typing import Any

import msgspec

from exactmerge.formats.api import Problem
from exactmerge.server.gateway.call import Access, Call, Route

PARAMETER = re.compile(r"\{(\w+)[^}]*\}")
NUMBERS = {"round", "version", "number"}
FILE = {"type": "string", "format": "binary"}
FORM = {"type": "object", "required": ["config", "weights"], "properties": {"config": FILE, "weights": FILE}}

Json = dict[str, Any]


class _Description:
    def __init__(self, routes: Sequence[Route]) -> None:
        kinds = (kind for route in routes for kind in (route.body, route.answer))
        types = list(dict.fromkeys([Problem, *(kind for kind in kinds if kind and not isinstance(kind, str))]))
        schemas, self.components = msgspec.json.schema_components(types, ref_template="#/components/schemas/{name}")
        self._schemas = dict(zip(types, schemas, strict=True))

    def _content(self, kind: Any) -> Json:
        if isinstance(kind, str):
            return {kind: {"schema": FORM if kind == "multipart/form-data" else FILE}}
        return {"application/json": {"schema": self._schemas[kind]}}

    def operation(self, route: Route) -> Json:
        summary, _, details = (inspect.getdoc(route.handler) or "").partition("\n\n")
        done = {"200": {"description": "Done.", "content": self._content(route.answer)}} if route.answer else None
        failed = {"description": "4xx: refused. 503: unavailable, safe to repeat.", "content": self._content(Problem)}
        operation: Json = {
            "operationId": f"{route.method.lower()}_{route.handler.__name__}",
            "summary": summary,
            "description": f"{details} Access: {route.access}.".strip(),
            "security": [] if route.access is Access.ANYONE else [{"token": []}],
            "parameters": _parameters(route),
            "responses": {**(done or {"204": {"description": "Done."}}), "default": failed},
        }
        if route.body:
            operation["requestBody"] = {"required": True, "content": self._content(route.body)}
        return operation


def _parameters(route: Route) -> list[Json]:
    found: list[Json] = [
        {"name": name, "in": "path", "required": True, "schema": {"type": "integer" if name in NUMBERS else "string"}}
        for name in PARAMETER.findall(route.path)
    ]
    if route.query:
        query = msgspec.json.schema(route.query)["$defs"][route.query.__name__]
        for name, schema in query["properties"].items():
            found.append({"name": name, "in": "query", "required": name in query["required"], "schema": schema})
    return found


def describe(routes: Sequence[Route]) -> Json:
    public = [route for route in routes if route.access is not Access.PEER]
    description, paths = _Description(public), dict[str, Json]()
    for route in public:
        paths.setdefault(PARAMETER.sub(r"{\1}", route.path), {})[route.method.lower()] = description.operation(route)
    schemes = {"token": {"type": "http", "scheme": "bearer"}}
    return {
        "openapi": "3.1.0",
        "info": {"title": "exactmerge", "version": version("exactmerge")},
        "paths": paths,
        "components": {"schemas": description.components, "securitySchemes": schemes},
    }


def route_for(routes: Sequence[Route]) -> Route:
    """The route that describes these routes, as they are when it is first asked."""
    made: Json = {}

    async def openapi(call: Call) -> Json:
        """This description."""
        if not made:
            made.update(describe(routes))
        return made

    return Route("GET", "/v1/openapi.json", Access.ANYONE, openapi, answer=Json)

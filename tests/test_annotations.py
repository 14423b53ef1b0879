"""From Python 3.14 on, a class's annotations see its own fields, so `files: files.Listing` would find the field."""

import ast
from pathlib import Path

import exactmerge


def test_no_field_hides_a_name_that_its_class_is_annotated_with():
    hidden = []
    for path in Path(exactmerge.__file__).parent.rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.ClassDef):
                fields = [line for line in node.body if isinstance(line, ast.AnnAssign)]
                names = {field.target.id for field in fields}
                names |= {line.name for line in node.body if isinstance(line, ast.FunctionDef | ast.AsyncFunctionDef)}
                used = {
                    part.id for field in fields for part in ast.walk(field.annotation) if isinstance(part, ast.Name)
                }
                hidden += [f"{path.name}: {node.name}.{name}" for name in sorted(names & used)]
    assert hidden == []

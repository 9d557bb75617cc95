"""Checks that each relative link in the Markdown files below a directory leads to a file in that
directory, and to a heading of that file. Usage: check_links.py DIRECTORY"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path


def read_prose(file: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", file.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(file: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(file), flags=re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def find_broken_links(root: Path, file: Path) -> Iterator[str]:
    prose = re.sub(r"`[^`\n]*`", "", read_prose(file))
    for link in re.findall(r"\]\((?!https?:)([^)]+)\)", prose):
        path, _, anchor = link.partition("#")
        target = (file.parent / path).resolve() if path else file
        if not target.is_relative_to(root) or not target.exists():
            yield f"{file}: {link}: no such file"
        elif anchor and anchor not in list_anchors(target):
            yield f"{file}: {link}: no such heading"


def check_directory(root: Path) -> None:
    files = [file for file in root.rglob("*.md") if not file.is_relative_to(root / "build")]
    if not files:
        sys.exit(f"{root} has no Markdown file")
    if problems := [problem for file in files for problem in find_broken_links(root, file)]:
        sys.exit("\n".join(problems))


if __name__ == "__main__":
    check_directory(Path(sys.argv[1]).resolve())

"""Copies the sources and changes them as a later release might: every extensible struct gets
another field, every connection and every pair of shards carries another hint, and the protocol
version rises.

Usage: write_next_release.py REPOSITORY OUTPUT_DIRECTORY
"""

import re
import sys
from pathlib import Path

FIELDS_MACRO = re.compile(r"^(CANOPY_(?:EXTENSIBLE|RECORD)_FIELDS\((?:\w+::)?(\w+),[^)]*)\)", re.M)
# The current release refuses these with an unknown field that is set (docs/protocol.md), so their
# new field stays empty.
STRICT_FILES = {"mount_messages.h", "file_state.h", "cluster_map.h", "controller_messages.h",
                "backup_messages.h", "handoff.h", "transaction.h", "owned_records.h",
                "request_gate.h", "directory_removal.h", "admin_messages.h",
                "capability_messages.h", "link.h", "query_messages.h", "entry_condition.h",
                "snapshot_catalog.h", "snapshot_scan.h"}
STRICT_TYPES = {"Request", "Credentials", "KernelApproval", "InodePermissions"}
# A file, a pattern that it must contain, and the replacement.
EDITS = [
    ("src/io/wire_format.h", r"(kProtocolVersion = \d+)", r"\1 + 1"),
    ("src/io/wire_format.h", r"(inline void append_frame\(.*?\{\n)",
     r'\1 if (flags == 0 && body != "\\144hint") append_frame(output, "\\144hint");\n'),
    ("src/channel/peer_messenger.h", r"(append_encoded\(messages, Message::kType, message\);)",
     r'append_encoded(messages, 100, std::string("hint")); \1'),
]


def append_member(sources: dict[str, str], macro_file: str, name: str, initializer: str) -> None:
    definition = re.compile(rf"^( *)struct {name} \{{\n.*?(?=^\1\}};)", re.M | re.S)
    for file in (macro_file, "include/canopy/types.h"):
        if match := definition.search(sources[file]):
            member = f"std::string added_field{initializer};\n"
            sources[file] = sources[file][:match.end()] + member + sources[file][match.end():]
            return
    sys.exit(f"cannot find the definition of {name}")


def edit_sources(sources: dict[str, str]) -> None:
    for file in sources:
        for _, name in FIELDS_MACRO.findall(sources[file]):
            is_strict = Path(file).name in STRICT_FILES or name in STRICT_TYPES
            append_member(sources, file, name, "" if is_strict else ' = "added"')
        sources[file] = FIELDS_MACRO.sub(r"\1, added_field)", sources[file])
    for file, pattern, replacement in EDITS:
        sources[file], count = re.subn(pattern, replacement, sources[file], count=1, flags=re.S)
        if count == 0:
            sys.exit(f"{file} does not contain {pattern}")
    # Only the program is built.
    sources["CMakeLists.txt"] = sources["CMakeLists.txt"].split("enable_testing()")[0]


def main() -> None:
    repository, output_directory = map(Path, sys.argv[1:])
    paths = [repository / "CMakeLists.txt", *repository.glob("src/**/*"),
             *repository.glob("include/**/*")]
    sources = {str(path.relative_to(repository)): path.read_text()
               for path in paths if path.is_file()}
    edit_sources(sources)
    for path in output_directory.glob("**/*.cc"):
        if str(path.relative_to(output_directory)) not in sources:
            path.unlink()
    for file, text in sources.items():
        path = output_directory / file
        path.parent.mkdir(parents=True, exist_ok=True)
        if not path.exists() or path.read_text() != text:  # Keeps the build incremental.
            path.write_text(text)


main()

"""Writes the Protocol Buffers and FlatBuffers schemas of the compared messages, and the code that
converts them from and to Canopy's structs. Usage: generate.py OUTPUT_DIRECTORY"""

import sys
from pathlib import Path

# "name:type". A suffix * marks a vector and ? an optional. fixed64 suits times and random ids.
# A field name with dots flattens nested value types, which favours the libraries.
SCHEMA = {
    "Request": "operation:enum location.base:bytes location.path:bytes destination.base:bytes "
    "destination.path:bytes flags:uint32 mode:uint32 uid:uint32 gid:uint32 size:uint64 "
    "device:uint64 atime_ns:fixed64 mtime_ns:fixed64 name:bytes value:bytes cookie:uint64 "
    "limit:uint32 credentials.uid:uint32 credentials.gid:uint32",
    "ClientRequest": "id.request.client:fixed64 id.request.lane:uint32 id.request.sequence:uint64 "
    "id.attempt:uint32 anchor:bytes logical_time_ms:uint64 hybrid_time_ns:fixed64 "
    "is_region_unknown:bool hints_after_ms:uint64 request:Request root:bytes",
    "Reply": "header.id.request.client:fixed64 header.id.request.lane:uint32 "
    "header.id.request.sequence:uint64 header.id.attempt:uint32 header.status:enum "
    "header.forward_count:uint32 header.shard:uint32 header.logical_time_ms:uint64 "
    "header.hybrid_time_ns:fixed64 header.range_hints.bytes:bytes response:Response",
    "Response": "error:uint32 attributes:Attributes handle:bytes created:bool value:bytes "
    "next_cookie:uint64",
    "Attributes": "inode_number:uint64 mode:uint32 link_count:uint32 uid:uint32 gid:uint32 "
    "size:uint64 device:uint64 atime_ns:fixed64 mtime_ns:fixed64 ctime_ns:fixed64",
    "EntryView": "epoch:uint64 redo:bytes",
    "Append": "session:fixed64 excerpt.previous.epoch:uint64 excerpt.previous.index:uint64 "
    "excerpt.entries:EntryView* committed_index:uint64 trim_index:uint64 catch_up_index:uint64 "
    "round:uint64 needs_reply:bool is_stalled:bool",
    "KeyValue": "key:bytes value:bytes",
    "Handoff": "row.range.begin:bytes row.range.end:bytes row.ownership.shard:uint32 "
    "row.ownership.generation:uint64 reason:enum record_count:uint64 records:bytes "
    "retry_records:KeyValue* retry_watermark_ms:uint64 allocated_inode_count:uint64",
}
FLAT_TYPES = {"enum": "uint8", "fixed64": "uint64", "bytes": "string"}


def generate_message(name: str) -> tuple[str, str, str, str]:
    """Returns the .proto text, the .fbs text, the C++ declarations and the C++ definitions."""
    proto, flat, to_proto, from_proto, prepare, build, from_flat = ([""] for _ in range(7))
    for number, field in enumerate(SCHEMA[name].split(), 1):
        path, kind = field.split(":")
        label, value, element = "f_" + path.replace(".", "_"), f"value.{path}", kind.rstrip("*")
        proto_type = {"enum": "uint32"}.get(element, element)
        proto.append(f"{'repeated ' * (kind != element)}{proto_type} {label} = {number};")
        flat_type = f"[{element}]" if kind != element else FLAT_TYPES.get(kind, kind)
        flat.append(f"{label}:{flat_type};")
        build.append(f"table.add_{label}({label});")
        if kind != element:
            to_proto.append(f"message.clear_{label}();"
                            f"for (auto& item : {value}) to_proto(item, *message.add_{label}());")
            prepare.append(f"auto {label} = builder.CreateVector<flatbuffers::Offset<fb::{element}"
                           f">>({value}.size(), [&](size_t index) {{ "
                           f"return to_flat(builder, {value}[index]); }});")
            from_proto.append(f"{value}.clear(); for (auto& item : message.{label}()) "
                              f"from_proto(item, {value}.emplace_back());")
            from_flat.append(f"{value}.clear(); for (auto* item : *table.{label}()) "
                             f"from_flat(*item, {value}.emplace_back());")
        elif kind in SCHEMA:
            to_proto.append(f"to_proto({value}, *message.mutable_{label}());")
            prepare.append(f"auto {label} = to_flat(builder, {value});")
            from_proto.append(f"from_proto(message.{label}(), {value});")
            from_flat.append(f"from_flat(*table.{label}(), {value});")
        elif kind == "bytes":
            to_proto.append(f"if ({value}.empty()) message.clear_{label}(); "
                            f"else message.mutable_{label}()->assign({value});")
            prepare.append(f"auto {label} = {value}.empty() ? 0 : "
                           f"builder.CreateString({value}.data(), {value}.size());")
            from_proto.append(f"assign_bytes({value}, message.{label}());")
            from_flat.append(f"assign_bytes({value}, flatbuffers::GetStringView(table.{label}()));")
        else:
            to_proto.append(f"message.set_{label}(static_cast<uint64_t>({value}));")
            prepare.append(f"auto {label} = static_cast<uint64_t>({value});")
            from_proto.append(f"{value} = static_cast<decltype({value})>(message.{label}());")
            from_flat.append(f"{value} = static_cast<decltype({value})>(table.{label}());")
    build = [f"fb::{name}Builder table(builder);", *build, "return table.Finish();"]
    functions = {
        f"void to_proto(const {name}& value, pb::{name}& message)": to_proto,
        f"void from_proto(const pb::{name}& message, {name}& value)": from_proto,
        f"flatbuffers::Offset<fb::{name}> to_flat(flatbuffers::FlatBufferBuilder& builder, "
        f"const {name}& value)": prepare + build,
        f"void from_flat(const fb::{name}& table, {name}& value)": from_flat,
    }
    return (f"message {name} {{{' '.join(proto)}}}\n", f"table {name} {{{' '.join(flat)}}}\n",
            "".join(f"inline {head};\n" for head in functions),
            "".join(f"inline {head} {{{' '.join(body)}}}\n" for head, body in functions.items()))


def main() -> None:
    proto, flat, declarations, definitions = map("".join, zip(*map(generate_message, SCHEMA)))
    directory = Path(sys.argv[1])
    (directory / "messages.proto").write_text('syntax = "proto3"; package pb;\n' + proto)
    (directory / "messages.fbs").write_text("namespace fb;\n" + flat)
    (directory / "conversions.inc").write_text(declarations + definitions)


main()

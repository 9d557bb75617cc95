#include "model/record.h"

#include "model/format1.h"
#include "model/key.h"

namespace canopy {
namespace {

// A record starts with a varint: one of these tags, or a set of InodeField bits.
constexpr uint8_t kReferenceTag = 0x40;
constexpr uint8_t kForwardingTag = 0x41;
constexpr uint8_t kSessionTag = 0x42;
constexpr uint8_t kTrashEntryTag = 0x43;
constexpr uint8_t kRemovedInodeTag = 0x44;  // An inode follows.
constexpr uint8_t kLinkTag = 0x45;
static_assert(kStampTag == kLinkTag + 1);

// Fields that are omitted while they have the value of a new file. The bit 0x40 belongs to the
// tags.
enum InodeField : int32_t {
  kHasTimes = 1,
  kHasDevice = 2,
  kHasXattrs = 4,
  kHasFormat1FileState = 8,
  kHasEntryHints = 16,  // Only releases 0.1 to 0.3 wrote them.
  kHasFileState = 32,
  kHasSeal = 128,
  kHasAcls = 256,
  kHasQuotaFlags = 512,
  kHasTrashPolicy = 1024,
  kHasRetention = 2048,  // Only releases 0.2 and 0.3 wrote it.
  kHasLinks = 4096,
  kHasHandleSecret = 65536,
  kAllInodeFields = 63 | kHasSeal | kHasAcls | kHasQuotaFlags | kHasTrashPolicy | kHasRetention |
                    kHasLinks | kHasHandleSecret
};

// In the stored quota flags: InodeCharges follow.
constexpr uint8_t kHasCharges = 4;

bool is_inode_tag(uint32_t tag) { return (tag & ~kAllInodeFields) == 0; }

void check_link(const Link& link) {
  if (!is_record_key(link.key) || is_link_key(link.key))
    throw DecodeError("a link has the invalid key " + format_key(link.key));
}

Record decode_inode(uint32_t fields, Decoder& decoder) {
  Record record;
  auto& inode = std::get<Inode>(record);
  Attributes& attributes = inode.attributes;
  const auto read_all = [&](auto&... values) { (decoder.read_into(values), ...); };
  read_all(attributes.inode_number, attributes.mode, attributes.link_count, attributes.uid,
           attributes.gid, attributes.size, attributes.ctime_ns);
  attributes.atime_ns = attributes.mtime_ns = attributes.ctime_ns;
  if ((fields & kHasTimes) != 0) read_all(attributes.atime_ns, attributes.mtime_ns);
  if ((fields & kHasDevice) != 0) read_all(attributes.device);
  if ((fields & kHasXattrs) != 0) read_all(inode.xattrs);
  if ((fields & kHasFormat1FileState) != 0) inode.file_state = format1::read_file_state(decoder);
  if ((fields & kHasFileState) != 0) read_all(inode.file_state.emplace());
  if (inode.file_state) inode.describe_contents();
  if ((fields & kHasEntryHints) != 0) {
    // A directory's hint had the id of its last restore in place of its parent's inode number.
    const auto hints = decoder.read<std::vector<EntryAddress>>();
    if (inode.is_directory() && !hints.empty())
      inode.links.restored_trash_id = hints.front().directory.inode_number;
  }
  if ((fields & kHasLinks) != 0) {
    read_all(inode.links);
    if (inode.links.first.exists()) check_link(inode.links.first);
  }
  if ((fields & kHasHandleSecret) != 0) read_all(inode.handle_secret);
  if ((fields & kHasSeal) != 0) read_all(attributes.sealed_tree, inode.seal);
  if ((fields & kHasAcls) != 0) read_all(attributes.acl_summary);
  if ((fields & kHasQuotaFlags) != 0) read_all(attributes.quota_flags);
  inode.unused_policy_kinds = attributes.quota_flags & kAllPolicyKinds;
  if ((attributes.quota_flags & kHasCharges) != 0) read_all(inode.charges);
  attributes.quota_flags &= ~(kAllPolicyKinds | kHasCharges);
  if (inode.is_quota_root()) read_all(inode.quota);
  if ((fields & kHasTrashPolicy) != 0) read_all(inode.trash_policy);
  if (!inode.is_trash_top()) inode.trash_policy = {};  // Releases 0.2 and 0.3 stored copies.
  if ((fields & kHasRetention) != 0) {
    decoder.read<std::string_view>();
    // That of an existing directory stood for the entries in it.
    inode.links.has_old_retention = !inode.is_directory() || attributes.link_count == 0;
  }
  if (S_ISLNK(attributes.mode)) read_all(inode.symlink_target);
  if (inode.is_directory()) read_all(inode.placement, inode.parent, inode.mtime_set_ns);
  decoder.require_known_fields();  // The next write of the inode would drop them.
  return record;
}

Record decode_trash_record(uint32_t tag, Decoder& decoder) {
  if (tag == kRemovedInodeTag) {
    const auto fields = decoder.read<uint32_t>();
    if (!is_inode_tag(fields) || (fields & (kHasRetention | kHasLinks)) == 0)
      throw DecodeError("a removed inode has the invalid tag " + std::to_string(fields));
    return RemovedInode{std::get<Inode>(decode_inode(fields, decoder))};
  }
  auto entry = decoder.read<TrashEntry>();
  if (!is_record_key(entry.address.key)) throw DecodeError("a trash entry has an invalid address");
  if (!entry.search_cursor.empty() && (!is_record_key(entry.search_cursor) ||
                                       get_placement(entry.search_cursor) != entry.placement)) {
    throw DecodeError("a trash entry has an invalid search_cursor");
  }
  return entry;
}

struct HandleFields {
  uint64_t inode_number = 0;
  std::string_view key;
  std::string_view placement;
  Era snapshot = 0;        // Only present with is_snapshot_inode_number.
  std::string_view entry;  // The rest of the handle: nothing, or an encoded EntryAddress.
};

// Throws DecodeError.
HandleFields split_handle(std::string_view handle) {
  Decoder decoder(remove_handle_tag(handle));
  HandleFields fields{decoder.read_varint(), decoder.read<std::string_view>(),
                      decoder.read<std::string_view>()};
  if (is_snapshot_inode_number(fields.inode_number)) decoder.read_into(fields.snapshot);
  fields.entry = decoder.get_remainder();
  return fields;
}

std::optional<HandleFields> parse_handle(std::string_view handle) {
  if (handle.empty()) return HandleFields{kRootInodeNumber, get_root_inode_key(), {}};
  try {
    const HandleFields fields = split_handle(handle);
    if (!fields.entry.empty() && !is_record_key(decode<EntryAddress>(fields.entry).directory.key)) {
      return std::nullopt;
    }
    if (!is_record_key(fields.key) || fields.placement.size() > kMaxPlacementSize ||
        get_placement(fields.placement) != fields.placement) {
      return std::nullopt;
    }
    return fields;
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}

}  // namespace

void Inode::describe_contents() {
  attributes.block_count = file_state->has_object && file_state->block_count == 0
                               ? count_blocks(attributes.size)
                               : file_state->block_count;
  attributes.content_version = file_state->content_version;
  attributes.writer_count = file_state->writers.size();
  attributes.needs_fencing = file_state->needs_fencing();
  attributes.object_directory = file_state->object.directory;
  attributes.object_salt = file_state->object.salt;
  attributes.object_generation = file_state->object.generation;
}

std::string encode_record(const Inode& inode) {
  const Attributes& attributes = inode.attributes;
  const bool has_times =
      attributes.atime_ns != attributes.ctime_ns || attributes.mtime_ns != attributes.ctime_ns;
  const bool has_seal = inode.has_seal_fields() || inode.seal.version != 0;
  const bool has_charges = !inode.charges.quotas.empty() || inode.charges.recount.is_pending();
  const uint8_t quota_flags =
      attributes.quota_flags | inode.unused_policy_kinds | (has_charges ? kHasCharges : 0);
  const bool has_links = inode.links != InodeLinks{};
  const uint32_t fields = (has_seal ? kHasSeal : 0) | (attributes.acl_summary != 0 ? kHasAcls : 0) |
                          (quota_flags != 0 ? kHasQuotaFlags : 0) | (has_times ? kHasTimes : 0) |
                          (attributes.device != 0 ? kHasDevice : 0) |
                          (inode.xattrs.empty() ? 0 : kHasXattrs) |
                          (inode.file_state ? kHasFileState : 0) | (has_links ? kHasLinks : 0) |
                          (inode.trash_policy.is_enabled() ? kHasTrashPolicy : 0) |
                          (inode.handle_secret.exists() ? kHasHandleSecret : 0);
  std::string value =
      encode(fields, attributes.inode_number, attributes.mode, attributes.link_count,
             attributes.uid, attributes.gid, attributes.size, attributes.ctime_ns);
  if (has_times) append_encoded(value, attributes.atime_ns, attributes.mtime_ns);
  if (attributes.device != 0) append_encoded(value, attributes.device);
  if (!inode.xattrs.empty()) append_encoded(value, inode.xattrs);
  if (inode.file_state) append_encoded(value, *inode.file_state);
  if (has_links) append_encoded(value, inode.links);
  if (inode.handle_secret.exists()) append_encoded(value, inode.handle_secret);
  if (has_seal) append_encoded(value, attributes.sealed_tree, inode.seal);
  if (attributes.acl_summary != 0) append_encoded(value, attributes.acl_summary);
  if (quota_flags != 0) append_encoded(value, quota_flags);
  if (has_charges) append_encoded(value, inode.charges);
  if (inode.is_quota_root()) append_encoded(value, inode.quota);
  if (inode.trash_policy.is_enabled()) append_encoded(value, inode.trash_policy);
  if (attributes.link_count == 0 && !inode.file_state && inode.is_retained())
    value.insert(0, 1, kRemovedInodeTag);
  if (S_ISLNK(attributes.mode)) append_encoded(value, inode.symlink_target);
  if (inode.is_directory())
    append_encoded(value, inode.placement, inode.parent, inode.mtime_set_ns);
  return value;
}

std::string encode_record(const Reference& reference) {
  return encode(kReferenceTag) + encode(reference);
}

std::string encode_record(const Link& link) { return encode(kLinkTag, link); }

std::string encode_record(const Forwarding& forwarding) {
  return encode(kForwardingTag, forwarding);
}

std::string encode_record(const SessionRecord& record) { return encode(kSessionTag, record); }

std::string encode_record(const TrashEntry& entry) { return encode(kTrashEntryTag, entry); }

Inode* find_any_inode(Record& record) {
  auto* removed = std::get_if<RemovedInode>(&record);
  return removed != nullptr ? &removed->inode : std::get_if<Inode>(&record);
}

bool is_reference(std::string_view value) { return remove_stamp(value).starts_with(kReferenceTag); }

bool is_trash_entry(std::string_view value) { return value.starts_with(kTrashEntryTag); }

bool is_traversable(std::string_view value) {
  if (value.empty()) return false;
  Decoder decoder(remove_stamp(value));
  const auto tag = decoder.read<uint32_t>();
  if (!is_inode_tag(tag) && tag != kReferenceTag) return false;
  decoder.read_varint();                                       // The inode number.
  if (tag == kReferenceTag) decoder.read<std::string_view>();  // The inode's key.
  const auto mode = decoder.read<uint32_t>();
  return S_ISDIR(mode) || S_ISLNK(mode);
}

uint32_t decode_retention_seconds(std::string_view value) {
  if (!is_trash_entry(value) && !is_traversable(value)) return 0;
  Record record = decode_record(value);
  if (const auto* entry = std::get_if<TrashEntry>(&record))
    return entry->removal.policy.retention_seconds;
  const Inode* inode = find_any_inode(record);
  return inode != nullptr ? inode->trash_policy.retention_seconds : 0;
}

bool has_quota_flags(std::string_view value) {
  if (value.empty()) return false;
  const auto tag = Decoder(remove_stamp(value)).read<uint32_t>();
  return tag == kRemovedInodeTag || (tag & kHasQuotaFlags) != 0;
}

bool is_versioned_record(std::string_view value) {
  if (value.empty()) return false;
  const auto tag = Decoder(remove_stamp(value)).read<uint32_t>();
  return is_inode_tag(tag) || tag == kReferenceTag || tag == kLinkTag;
}

Record decode_record(std::string_view value) {
  Decoder decoder(remove_stamp(value));
  const auto tag = decoder.read<uint32_t>();
  if (is_inode_tag(tag)) return decode_inode(tag, decoder);
  if (tag == kReferenceTag) return decode<Reference>(decoder.get_remainder());
  if (tag == kLinkTag) {
    auto link = decoder.read<Link>();
    check_link(link);
    return link;
  }
  if (tag == kForwardingTag) return decoder.read<Forwarding>();
  if (tag == kSessionTag) return decoder.read<SessionRecord>();
  if (tag == kTrashEntryTag || tag == kRemovedInodeTag) return decode_trash_record(tag, decoder);
  throw DecodeError("unknown record tag " + std::to_string(tag));
}

Handle encode_handle(const InodeAddress& address) {
  return encode_directory_handle({address.inode_number, address.key}, {});
}

Handle encode_directory_handle(const InodeAddressView& address, std::string_view placement) {
  return encode(address.inode_number, address.key, placement);
}

std::optional<InodeAddress> decode_handle(std::string_view handle) {
  const auto fields = parse_handle(handle);
  if (!fields) return std::nullopt;
  return InodeAddress{fields->inode_number, std::string(fields->key)};
}

bool is_inline_file_handle(std::string_view handle, uint64_t inode_number,
                           std::string_view placement, std::string_view name) {
  if (handle.empty()) return false;
  const auto fields = split_handle(handle);
  const KeyParts parts = split_record_key(fields.key);
  return fields.inode_number == inode_number && fields.placement.empty() && fields.entry.empty() &&
         parts.kind == KeyKind::kEntry && parts.placement == placement && parts.suffix == name;
}

std::optional<EntryAddress> decode_handle_entry(std::string_view handle) {
  const std::string_view entry = parse_handle(handle).value_or(HandleFields{}).entry;
  return entry.empty() ? std::nullopt : std::optional(decode<EntryAddress>(entry));
}

Handle make_snapshot_handle(Era number, std::string_view handle) {
  const HandleFields fields = split_handle(handle);
  return encode(toggle_snapshot_inode_number(number, fields.inode_number), fields.key,
                fields.placement, number)
      .append(fields.entry);
}

std::optional<SnapshotHandle> split_snapshot_handle(std::string_view handle) {
  const auto fields = parse_handle(handle);
  if (!fields || !is_snapshot_inode_number(fields->inode_number)) return std::nullopt;
  const uint64_t inode_number =
      toggle_snapshot_inode_number(fields->snapshot, fields->inode_number);
  return SnapshotHandle{fields->snapshot, inode_number,
                        encode(inode_number, fields->key, fields->placement).append(fields->entry)};
}

std::string_view get_handle_placement(std::string_view handle) {
  return parse_handle(handle).value_or(HandleFields{}).placement;
}

}  // namespace canopy

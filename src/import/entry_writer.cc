#include "import/entry_writer.h"

#include "base/check.h"
#include "model/acl.h"
#include "model/mount_messages.h"
#include "model/removal_flags.h"

namespace canopy::importer {
namespace {

// A batch ends with the entry that reaches this, so Request::value stays below kMaxXattrSize.
constexpr size_t kBatchStringBytes = kMaxXattrSize / 2;

// The low bits of an imported file's salt. Other files have them with a probability of 2^-12.
constexpr uint32_t kSaltTagMask = 0xfff;
constexpr uint32_t kSaltTag = 0x1b7;

// An import stores the content version 1, or 0 for an empty file. Each settlement raises it.
bool may_have_own_contents(const Attributes& attributes) {
  const bool has_tag = (attributes.object_salt & kSaltTagMask) == kSaltTag;
  return attributes.writer_count > 0 || attributes.content_version > (has_tag ? 1 : 0);
}

// Not the atime, which a reader of the source may have changed.
bool matches_source(const Attributes& attributes, const SourceEntry& source) {
  return attributes.mode == source.mode && attributes.uid == source.uid &&
         attributes.gid == source.gid && attributes.mtime_ns == source.mtime_ns &&
         attributes.size == source.size + source.symlink_target.size() &&
         attributes.device == source.device && attributes.link_count <= source.link_count;
}

// Whether the file still needs its object, and another data directory has more room for that.
bool needs_other_directory(const ImportContext& context, const Attributes& attributes) {
  if (!S_ISREG(attributes.mode) || attributes.block_count == 0 || context.adopting_directory ||
      context.directories.is_suitable(attributes.object_directory, attributes.block_count * 512))
    return false;
  return context.is_object_missing(fuse::get_object_name(attributes));
}

}  // namespace

void EntryWriter::create_entries(std::span<ImportItem* const> items) {
  while (!items.empty()) {
    ImportEntries call;
    const size_t max_count = std::min(items.size(), kMaxImportedEntryCount);
    call.entries.reserve(max_count);
    for (size_t size = 0; call.entries.size() < max_count && size < kBatchStringBytes;) {
      const ImportedEntry& entry = items[call.entries.size()]->source;
      size += entry.name.size() + entry.symlink_target.size();
      call.entries.push_back(entry);
    }
    const auto batch = items.first(call.entries.size());
    items = items.subspan(batch.size());
    call.object = fuse::make_object_id(
        context_.adopting_directory.value_or(context_.directories.select_directory()));
    call.object.salt = (call.object.salt & ~kSaltTagMask) | kSaltTag;
    Request request = make_mount_request({}, std::move(call));
    request.location = batch.front()->get_location();
    pipeline_.add_request(std::move(request),
                          [this, batch = std::vector(batch.begin(), batch.end())](
                              Response& response) { handle_batch_response(batch, response); });
  }
}

void EntryWriter::handle_batch_response(std::span<ImportItem* const> items,
                                        const Response& response) {
  if (response.error != 0) {
    context_.report_write_problem(
        {items.front()->get_source_path(), "cannot create the entry", response.error});
    return create_entries(items.subspan(1));
  }
  auto results = decode<std::vector<ImportResult>>(response.value);
  CHECK_INVARIANT(!results.empty() && results.size() <= items.size(),
                  "result_count={} for entry_count={}", results.size(), items.size());
  for (size_t index = 0; index < results.size(); ++index) {
    ImportItem& item = *items[index];
    item.destination = std::move(results[index]);
    item.is_imported() ? set_xattrs(item) : handle_existing_entry(item);
  }
  create_entries(items.subspan(results.size()));
}

void EntryWriter::handle_existing_entry(ImportItem& item) {
  fetch_attributes(item, [this, &item](Response& existing) {
    const Attributes& attributes = existing.attributes;
    const bool is_kept =
        (S_ISDIR(attributes.mode) && S_ISDIR(item.source.mode)) ||
        (matches_source(attributes, item.source) && !needs_other_directory(context_, attributes) &&
         (attributes.link_count == 1 ||
          context_.hard_links.claim_existing_inode(attributes.inode_number, item.source.id)));
    if (!is_kept || !S_ISLNK(attributes.mode))
      return keep_or_replace_entry(item, existing, is_kept);
    add_request(item, {Operation::kReadlink}, "cannot read the existing symlink",
                [this, &item, existing](const Response& target) {
                  keep_or_replace_entry(item, existing, target.value == item.source.symlink_target);
                });
  });
}

void EntryWriter::keep_or_replace_entry(ImportItem& item, const Response& existing, bool is_kept) {
  if (!is_kept)
    return replace_entry(item, existing.attributes,
                         [this, &item] { create_entries(std::array{&item}); });
  item.destination = {existing.attributes.inode_number, existing.handle,
                      get_object_id(existing.attributes)};
  item.is_from_earlier_run = true;
  if (!S_ISDIR(item.source.mode)) return replace_xattrs(item);
  const auto handle_mark = [this, &item](const Response& mark) {
    if (mark.error == 0) return;  // A nested import opens its destination when it finishes.
    if (mark.error != ENODATA) {
      return context_.report_problem(
          {item.get_source_path(), "cannot read the existing xattrs", mark.error});
    }
    set_attributes(item);  // A link or an unlink of the earlier run may have changed the mtime.
    replace_xattrs(item);
  };
  pipeline_.add_request({.operation = Operation::kGetXattr,
                         .location = item.get_location(),
                         .name = kImportXattrName},
                        handle_mark);
}

void EntryWriter::create_link(ImportItem& item, const LinkTarget& target) {
  record_changed_directory(item);
  const auto handle_existing_link = [this, &item, &target](const Response& existing) {
    if (existing.attributes.inode_number != target.inode_number)
      return replace_entry(item, existing.attributes,
                           [this, &item, &target] { create_link(item, target); });
    item.destination = {.inode_number = target.inode_number,
                        .object = get_object_id(existing.attributes)};
    item.is_from_earlier_run = true;
  };
  pipeline_.add_request(
      {Operation::kLink, target.location, item.get_location()},
      [this, &item, handle_existing_link](const Response& response) {
        if (response.error == EEXIST) return fetch_attributes(item, handle_existing_link);
        item.destination = {.inode_number = response.attributes.inode_number,
                            .object = get_object_id(response.attributes)};
        if (response.error == 0) return;
        context_.report_write_problem(
            {item.get_source_path(), "cannot create the hard link", response.error});
      });
}

void EntryWriter::replace_entry(const ImportItem& item, const Attributes& existing,
                                std::function<void()> create) {
  if (may_have_own_contents(existing)) {
    return context_.report_problem(
        {item.get_source_path(),
         "the existing file may have been written in the cluster; remove it to import this one",
         EEXIST});
  }
  remove_entry(item, existing, std::move(create));
}

void EntryWriter::remove_entry(const ImportItem& item, const Attributes& existing,
                               std::function<void()> on_success) {
  record_changed_directory(item);
  if (const fuse::ObjectName name = fuse::get_object_name(existing); S_ISREG(existing.mode))
    context_.get_directory(name).remove_staged_object(name);
  add_request(item,
              {.operation = S_ISDIR(existing.mode) ? Operation::kRmdir : Operation::kUnlink,
               .flags = kBypassTrash},
              "cannot remove the outdated entry",
              [on_success = std::move(on_success)](const Response&) {
                if (on_success) on_success();
              });
}

void EntryWriter::fetch_attributes(const ImportItem& item, RequestPipeline::Callback on_success) {
  add_request(item, {.operation = Operation::kStat, .flags = kSkipDirectoryTimes},
              "cannot read the existing entry", std::move(on_success));
}

void EntryWriter::set_attributes(const ImportItem& item) {
  const SourceEntry& source = item.source;
  add_request(item,
              {.operation = Operation::kSetattr,
               .flags = kSetMode | kSetUid | kSetGid | kSetAtime | kSetMtime,
               .mode = source.mode,
               .uid = source.uid,
               .gid = source.gid,
               .atime_ns = source.atime_ns,
               .mtime_ns = source.mtime_ns},
              "cannot set the attributes");
}

void EntryWriter::replace_xattrs(ImportItem& item) {
  const auto handle_list = [this, &item](const Response& list) {
    for (std::string_view names = list.value; !names.empty();) {
      const std::string name(names.substr(0, names.find('\0')));
      names.remove_prefix(name.size() + 1);
      if (name == kImportXattrName ||
          std::ranges::count(item.source.xattrs, name, &Xattr::name) > 0)
        continue;
      add_request(item, {.operation = Operation::kRemoveXattr, .name = name},
                  "cannot remove an outdated xattr");
    }
    set_xattrs(item);
  };
  add_request(item, {Operation::kListXattr}, "cannot list the existing xattrs", handle_list);
}

void EntryWriter::set_xattrs(ImportItem& item) {
  for (const Xattr& xattr : item.source.xattrs) {
    const auto handle_response = [this, &item, &xattr](const Response& response) {
      if (response.error == 0) return;
      context_.report_problem(
          {item.get_source_path(), "cannot set the xattr " + xattr.name, response.error});
      // The group bits are the ACL's mask, and the ACL may deny what the other bits allow.
      if (xattr.name != kAccessAclXattr) return;
      item.source.mode &= ~(S_IRWXG | S_IRWXO);
      set_attributes(item);
    };
    pipeline_.add_request({.operation = Operation::kSetXattr,
                           .location = item.get_location(),
                           .name = xattr.name,
                           .value = xattr.value},
                          handle_response);
  }
}

void EntryWriter::add_request(const ImportItem& item, Request request, const char* description,
                              RequestPipeline::Callback on_success) {
  request.location = item.get_location();
  pipeline_.add_request(
      std::move(request),
      [this, &item, description, on_success = std::move(on_success)](Response& response) {
        if (response.error != 0)
          return context_.report_problem({item.get_source_path(), description, response.error});
        if (on_success) on_success(response);
      });
}

void EntryWriter::record_changed_directory(const ImportItem& item) {
  if (changed_directories_.empty() || changed_directories_.back() != item.parent)
    changed_directories_.push_back(item.parent);
}

// Each thread resets an mtime after its own changes, so a directory's last request is such a reset.
void EntryWriter::flush_requests() {
  pipeline_.run_requests();
  for (const auto& directory : std::exchange(changed_directories_, {})) {
    const auto handle_response = [this, directory](const Response& response) {
      if (response.error != 0)
        context_.report_problem({directory->source_path, "cannot set the mtime", response.error});
    };
    pipeline_.add_request({.operation = Operation::kSetattr,
                           .location = {directory->handle, {}},
                           .flags = kSetMtime,
                           .mtime_ns = directory->mtime_ns},
                          handle_response);
  }
  pipeline_.run_requests();
}

}  // namespace canopy::importer

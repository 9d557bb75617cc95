#include "mount_model/file_model.h"

#include <algorithm>
#include <span>

#include "base/check.h"

namespace canopy::mount_model {

bool FileModel::has_only_unpublished_appends(size_t mount) const {
  return std::ranges::all_of(unpublished_, [&](const auto& entry) {
    return entry.second.mount == mount || entry.second.are_appends;
  });
}

void FileModel::add_version(size_t mount, Writer writer, std::string contents, bool is_append) {
  CHECK_INVARIANT(is_append || is_current(mount), "mount={} seen={} latest={}", mount, seen_[mount],
                  get_latest_version());
  if (is_current(mount)) ++seen_[mount];
  versions_.push_back(std::move(contents));
  unpublished_.try_emplace(writer, UnpublishedChanges{mount, get_latest_version()})
      .first->second.are_appends &= is_append;
}

void FileModel::revalidate_mount(size_t mount) {
  seen_[mount] = std::max(seen_[mount], find_published(mount));
}

void FileModel::record_crash(size_t mount) {
  surviving_version_ = find_published(1 - mount);
  seen_.fill(*surviving_version_);
}

void FileModel::adopt_contents(std::string contents) {
  *this = {};
  versions_ = {std::move(contents)};
}

void FileModel::check_read(size_t mount, size_t offset, size_t size, std::string_view bytes) const {
  check_length(mount, seen_[mount], offset, size, bytes.size());
  const std::span candidates = std::span(versions_).subspan(seen_[mount]);
  for (size_t index = 0; index < bytes.size(); ++index) {
    const size_t position = offset + index;
    const auto has_byte = [&](const std::string& version) {
      return position < version.size() && version[position] == bytes[index];
    };
    if (std::ranges::any_of(candidates, has_byte)) continue;
    const auto older = std::ranges::find_if(versions_.rbegin(), versions_.rend(), has_byte);
    throw Violation(fmt::format(
        "mount {} returned byte {} at offset {}, which no version in [{}, {}] has; the last "
        "version with it is {}",
        mount, static_cast<uint8_t>(bytes[index]), position, seen_[mount], get_latest_version(),
        versions_.rend() - older - 1));
  }
}

// Attributes are never cached, so they need no open.
void FileModel::check_size(size_t mount, size_t size) const {
  check_length(mount, std::max(seen_[mount], find_published(mount)), 0, SIZE_MAX, size);
}

size_t FileModel::find_published(size_t mount) const {
  size_t version = surviving_version_.value_or(get_latest_version());
  for (const auto& [writer, changes] : unpublished_) {
    if (changes.mount != mount) version = std::min(version, changes.first_version - 1);
  }
  return version;
}

void FileModel::check_length(size_t mount, size_t first_version, size_t offset, size_t size,
                             size_t length) const {
  const auto get_length = [&](const std::string& version) {
    return std::min(size, version.size() - std::min(offset, version.size()));
  };
  const auto [shortest, longest] = std::ranges::minmax_element(versions_.begin() + first_version,
                                                               versions_.end(), {}, get_length);
  require_contract(get_length(*shortest) <= length && length <= get_length(*longest),
                   "mount {} reported {} bytes after offset {}, expected {} to {}", mount, length,
                   offset, get_length(*shortest), get_length(*longest));
}

}  // namespace canopy::mount_model

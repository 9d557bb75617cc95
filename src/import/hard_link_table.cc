#include "import/hard_link_table.h"

namespace canopy::importer {

HardLinkTable::Claim HardLinkTable::claim_file(const SourceEntry& source) {
  const std::lock_guard lock(mutex_);
  LinkedFile& file = files_[make_key(source)];
  if (file.claim_count++ > 0) return file.target;
  std::promise<LinkTarget> promise;
  file.target = promise.get_future();
  return promise;
}

std::optional<ImportedFile> HardLinkTable::add_name(ImportItem item) {
  const std::lock_guard lock(mutex_);
  const Key key = make_key(item.source);
  LinkedFile& file = files_.at(key);
  file.names.push_back(std::move(item));
  if (file.names.size() < std::max(file.claim_count, file.target.get().name_count))
    return std::nullopt;
  return ImportedFile{std::move(files_.extract(key).mapped().names)};
}

bool HardLinkTable::claim_existing_inode(uint64_t inode_number, const FileId& source) {
  const std::lock_guard lock(mutex_);
  return sources_by_inode_number_.try_emplace(inode_number, source).first->second == source;
}

std::vector<ImportedFile> HardLinkTable::take_remaining_files() {
  const std::lock_guard lock(mutex_);
  std::vector<ImportedFile> remaining_files;
  for (auto& [key, file] : std::exchange(files_, {})) {
    if (!file.names.empty()) remaining_files.push_back({std::move(file.names), true});
  }
  return remaining_files;
}

}  // namespace canopy::importer

// Random calls on a few names in two directories, and the recovery of the model after a crash.
#include <dirent.h>

#include <algorithm>

#include "mount_model/content_steps.h"

namespace canopy::mount_model {
namespace {

namespace fs = std::filesystem;

constexpr size_t kStepCount = 500;
constexpr std::array kDirectories{"left", "right"};

// By path, relative to the round's directory.
using NameMap = std::map<fs::path, FilePointer>;

enum Change : uint8_t { kUnlink, kLink, kRename, kExchange, kExchangeDirectories };

// Requires that `source` exists. Returns 0 or an errno value.
int apply_change(NameMap& names, Change change, const fs::path& source,
                 const fs::path& destination) {
  if (change == kLink) return names.emplace(destination, names.at(source)).second ? 0 : EEXIST;
  if (change == kExchange && !names.contains(destination)) return ENOENT;
  if (change == kUnlink) {
    names.erase(source);
  } else if (change == kExchange) {
    names.at(source).swap(names.at(destination));
  } else if (FilePointer& replaced = names[destination]; replaced != names.at(source)) {
    replaced = names.extract(source).mapped();
  }
  return 0;
}

class FileRound {
 public:
  explicit FileRound(Round& round) : round_(round) {}

  void run_steps() {
    for (size_t index = 0; index < kMountCount; ++index)
      mounts_[index] = round_.mounts.get_mount(index);
    for (const char* name : kDirectories)
      mounts_[0]->check_call(mkdir(get_absolute_path(*mounts_[0], name).c_str(), 0755), "mkdir");
    for (size_t step = 0; step <= kStepCount; ++step) {
      try {
        if (has_crashed() && !recover_model()) return;
        step < kStepCount ? run_step() : verify_files();
      } catch (const MountCrash&) {
        round_.add_trace("a mount has crashed");
        step = std::min(step, kStepCount - 1);
      }
    }
  }

 private:
  bool has_crashed() const {
    return is_recovering_ || mounts_[0]->is_killed || mounts_[1]->is_killed;
  }
  fs::path get_absolute_path(const Mount& mount, const fs::path& path) const {
    return mount.root / round_.directory / path;
  }
  fs::path draw_path() {
    return fs::path(kDirectories[round_.draw_index(2)]) / round_.draw_value({"a", "b", "c"});
  }

  void run_step() {
    if (round_.draw_chance(65)) return contents_.use_description();
    const MountPointer& mount = mounts_[round_.draw_index(kMountCount)];
    const fs::path path = draw_path();
    const fs::path full_path = round_.directory / path;
    const FilePointer file = names_.contains(path) ? names_.at(path) : nullptr;
    const size_t choice = round_.draw_index(100);
    if (choice < 25) return change_names(*mount, path);
    if (choice < 30) return check_names(*mount);
    if (choice < 35) return abandon_lookup(*mount, path);
    if (!file && choice < 65) {
      const auto created = std::make_shared<ModeledFile>(ModeledFile{files_.size()});
      files_.push_back(created);
      pending_names_ = names_;
      pending_names_->emplace(path, created);
      contents_.open_file(mount, full_path, created, /*is_new=*/true);
      commit_names();
      // Without its inode number, a crash during a rename of this file would be ambiguous.
      return check_name(*mount, path);
    }
    if (!file || choice >= 90) return check_name(*mount, path);
    if (choice < 65) return contents_.open_file(mount, full_path, file, /*is_new=*/false);
    if (choice < 70) return contents_.truncate_path(*mount, full_path, *file);
    if (choice < 74) return contents_.set_mtime(*mount, full_path, *file);
    contents_.copy_file(mount, full_path, *file);
  }

  void commit_names() { names_ = *std::exchange(pending_names_, std::nullopt); }

  void change_names(const Mount& mount, const fs::path& source) {
    const Change change =
        round_.draw_value({kUnlink, kLink, kRename, kRename, kExchange, kExchangeDirectories});
    const fs::path destination = draw_path();
    round_.add_trace("mount {}: {} {} {}", mount.index,
                     std::array{"unlink", "link", "rename", "exchange", "exchange parents"}[change],
                     source.native(), destination.native());
    NameMap& names = pending_names_.emplace(names_);
    fs::path from = source;
    fs::path to = destination;
    int expected_error = names.contains(source) ? 0 : ENOENT;
    if (change == kExchangeDirectories) {
      from = kDirectories[0];
      to = kDirectories[1];
      expected_error = 0;
      names.clear();
      for (const auto& [path, file] : names_)
        names[(path.parent_path() == from ? to : from) / path.filename()] = file;
    } else if (expected_error == 0) {
      expected_error = apply_change(names, change, source, destination);
    }
    from = get_absolute_path(mount, from);
    to = get_absolute_path(mount, to);
    const int error =
        mount.get_error(change == kUnlink ? unlink(from.c_str())
                        : change == kLink ? link(from.c_str(), to.c_str())
                                          : renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(),
                                                      change == kRename ? 0 : RENAME_EXCHANGE));
    require_contract(error == expected_error, "errno={}, expected {}", error, expected_error);
    commit_names();
  }

  // `name` is `path`, relative to `directory`.
  void check_name(const Mount& mount, const fs::path& path, int directory, const fs::path& name) {
    round_.add_trace("mount {}: stat {}", mount.index, path.native());
    struct stat attributes {};
    const int error = mount.get_error(fstatat(directory, name.c_str(), &attributes, 0));
    const int expected_error = names_.contains(path) ? 0 : ENOENT;
    require_contract(error == expected_error, "errno={}, expected {}", error, expected_error);
    if (error != 0) return;
    const FilePointer& file = names_.at(path);
    const nlink_t link_count =
        std::ranges::count_if(names_, [&](const auto& entry) { return entry.second == file; });
    require_contract(attributes.st_nlink == link_count, "link_count={}, expected {}",
                     attributes.st_nlink, link_count);
    contents_.check_attributes(mount, *file, attributes);
  }

  void check_name(const Mount& mount, const fs::path& path) {
    check_name(mount, path, AT_FDCWD, get_absolute_path(mount, path));
  }

  // The kernel fails this open before its last lookup, whose result the mount may have prefetched.
  void abandon_lookup(const Mount& mount, const fs::path& path) {
    const MountedFile parent(mounts_[mount.index], round_.directory / path.parent_path(), O_PATH);
    round_.add_trace("mount {}: create {}/", mount.index, path.native());
    const int error =
        mount.get_error(open((get_absolute_path(mount, path) / "").c_str(), O_CREAT, 0));
    require_contract(error == EISDIR, "errno={}, expected EISDIR", error);
    if (!names_.contains(path)) return;
    const Mount& other = *mounts_[1 - mount.index];
    round_.add_trace("mount {}: unlink {}", other.index, path.native());
    pending_names_.emplace(names_).erase(path);
    other.check_call(unlink(get_absolute_path(other, path).c_str()), "unlink");
    commit_names();
    check_name(mount, path, parent.get_descriptor(), path.filename());
  }

  std::map<fs::path, ino_t> list_names(const Mount& mount) const {
    std::map<fs::path, ino_t> listing;
    for (const fs::path directory : kDirectories) {
      const MountedFile file(mounts_[mount.index], round_.directory / directory, O_RDONLY);
      alignas(dirent64) std::array<char, 4096> buffer{};
      while (const ssize_t size = mount.check_call(
                 getdents64(file.get_descriptor(), buffer.data(), buffer.size()), "getdents64")) {
        for (ssize_t offset = 0; offset < size;) {
          const auto& entry = *reinterpret_cast<const dirent64*>(&buffer[offset]);
          offset += entry.d_reclen;
          if (entry.d_name[0] != '.') listing[directory / entry.d_name] = entry.d_ino;
        }
      }
    }
    return listing;
  }

  static bool is_listing_of(const std::map<fs::path, ino_t>& listing, const NameMap& names) {
    return std::ranges::equal(listing, names, [](const auto& listed, const auto& named) {
      return listed.first == named.first &&
             (named.second->inode_number == 0 || named.second->inode_number == listed.second);
    });
  }

  void check_names(const Mount& mount) {
    round_.add_trace("mount {}: list", mount.index);
    require_contract(is_listing_of(list_names(mount), names_), "the listing differs");
  }

  void verify_files() {
    contents_.close_descriptions();
    if (has_crashed()) throw MountCrash();
    for (const MountPointer& mount : mounts_) {
      for (const auto& [path, file] : names_)
        contents_.copy_file(mount, round_.directory / path, *file);
    }
  }

  // Accepts each outcome that the contract permits. Later steps then require it to persist.
  // Returns false if an interrupted change of names may still take effect.
  bool recover_model() {
    is_recovering_ = true;
    contents_.close_descriptions();
    for (MountPointer& mount : mounts_) {
      if (!mount->is_killed) continue;
      round_.add_trace("recover from the crash of mount {}", mount->index);
      for (const FilePointer& file : files_) file->contents.record_crash(mount->index);
      mount = round_.mounts.get_mount(mount->index);
    }
    const MountPointer& mount = mounts_[round_.draw_index(kMountCount)];
    if (pending_names_) {
      const std::map<fs::path, ino_t> listing = list_names(*mount);
      if (!is_listing_of(listing, *pending_names_) && is_listing_of(listing, names_)) return false;
      commit_names();
    }
    check_names(*mount);
    for (const auto& [path, file] : names_) {
      if (!file->contents.is_current(mount->index)) file->forget_mtime();
      file->contents.adopt_contents(contents_.copy_file(mount, round_.directory / path, *file));
    }
    is_recovering_ = false;
    return true;
  }

  Round& round_;
  std::array<MountPointer, kMountCount> mounts_;
  ContentSteps contents_{round_};
  std::vector<FilePointer> files_;
  NameMap names_;
  std::optional<NameMap> pending_names_;  // After the change that is in progress.
  bool is_recovering_ = false;
};

}  // namespace

void run_file_round(Round& round) { FileRound(round).run_steps(); }

}  // namespace canopy::mount_model

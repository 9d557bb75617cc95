// System calls on one open file. Each throws MountCrash, or Violation if it fails.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include "mount_model/mount_set.h"

namespace canopy::mount_model {

enum class LockKind : uint8_t { kFlock, kDescription, kProcess };

// `path` is relative to the root of `mount`.
struct stat read_attributes(const Mount& mount, const std::filesystem::path& path);

void write_new_file(const MountPointer& mount, const std::filesystem::path& path,
                    std::string_view bytes);
// Throws CallFailure unless the call that has returned `result` has transferred `size` bytes.
void check_transfer(const Mount& mount, ssize_t result, size_t size, std::string_view operation);

class MountedFile {
 public:
  static constexpr size_t kMappingSize = 64 << 10;

  MountedFile(MountPointer mount, const std::filesystem::path& path, int flags);

  const Mount& get_mount() const { return *mount_; }
  int get_descriptor() const { return descriptor_.get(); }
  bool is_open() const { return descriptor_.is_open(); }
  bool is_mapped() const { return mapping_ != nullptr; }

  struct stat read_attributes() const;
  // Reads `size` bytes, or up to the end of the file.
  std::string read_bytes(size_t offset = 0, size_t size = SIZE_MAX) const;
  // The same through sendfile, which uses the page cache.
  std::string send_bytes(size_t offset, size_t size) const;
  // One call. `flags` are those of pwritev2.
  void write_bytes(size_t offset, std::string_view bytes, int flags = 0) const;
  void sync_file() const;
  // Leaves the mapping.
  void close_file();

  // These map the first kMappingSize bytes on first use. A SIGBUS counts as a failure.
  char* map_file();
  std::string load_bytes(size_t offset, size_t size);
  void store_bytes(size_t offset, std::string_view bytes);
  // Stores the first `size` bytes of `source` with one read into the mapping.
  void read_into_mapping(size_t offset, const MountedFile& source, size_t size);
  void sync_mapping() const;
  void remove_mapping() { mapping_.reset(); }

  // Exclusive, on the whole file. Returns false if there is a conflict and `waits` is false.
  bool acquire_lock(LockKind kind, bool waits = true) const;
  void release_lock(LockKind kind) const;

 private:
  struct Unmapper {
    void operator()(char* address) const;
  };

  int set_lock(LockKind kind, bool is_release, bool waits) const;

  MountPointer mount_;
  FileDescriptor descriptor_;
  std::unique_ptr<char, Unmapper> mapping_;
};

}  // namespace canopy::mount_model

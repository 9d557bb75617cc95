// The ports of one user's local clusters, including the stopped ones. See journal/local-cluster.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "io/file_descriptor.h"

namespace canopy {

struct PortRange {
  uint16_t first_port = 0;
  uint32_t port_count = 0;

  bool overlaps_with(const PortRange& other) const {
    return first_port < other.first_port + other.port_count &&
           other.first_port < first_port + port_count;
  }
};

// Assigns at most one range to each owner, which is the absolute path of a directory. An assignment
// ends when that directory is deleted or renamed. An instance holds an exclusive lock on the file.
class PortRegistry {
 public:
  static std::filesystem::path get_default_file();

  // Starts empty and saves nothing if `file` cannot be opened, is a link or belongs to another
  // user.
  explicit PortRegistry(const std::filesystem::path& file = get_default_file());

  // Whether `range` overlaps the range of no other owner.
  bool is_available(const PortRange& range, const std::filesystem::path& owner) const;
  // Replaces the previous range of `owner`.
  void assign_range(const PortRange& range, const std::filesystem::path& owner);

 private:
  struct Assignment {
    PortRange range;
    std::filesystem::path owner;
  };

  FileDescriptor descriptor_;
  std::vector<Assignment> assignments_;
};

}  // namespace canopy

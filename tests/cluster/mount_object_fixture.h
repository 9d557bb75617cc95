// Tests of mounts that inspect the objects in the data directory.
#pragma once

#include "cluster/mount_fixture.h"
#include "cluster/shared_mapping.h"

namespace canopy {

class MountObjectTest : public MountTest {
 protected:
  std::filesystem::path find_object(const std::filesystem::path& file) const {
    const std::string name = std::to_string(read_attributes(file).st_ino);
    for (const auto& entry : std::filesystem::recursive_directory_iterator(get_data_directory())) {
      if (entry.is_regular_file() && entry.path().filename() == name) return entry.path();
    }
    throw std::runtime_error(file.native() + " has no object");
  }

  // Whether a mapping of a file is one of its object.
  bool has_passthrough() const {
    write_text(first / "probe", "old");
    const SharedMapping mapping(first / "probe");
    if (mapping.load_byte() != 'o') throw std::runtime_error("the mapping has a wrong byte");
    write_text(open_file(find_object(first / "probe"), O_WRONLY), "new");
    return mapping.load_byte() == 'n';
  }

  bool has_library_size(const std::string& path, size_t size) const {
    return check_canopy({"fs", "stat", "--json", path}).find(fmt::format("\"size\":{},", size)) !=
           std::string::npos;
  }
};

}  // namespace canopy

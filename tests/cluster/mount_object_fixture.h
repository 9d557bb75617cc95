// Tests of mounts that inspect the objects in the data directory.
#pragma once

#include "cluster/mount_fixture.h"
#include "cluster/shared_mapping.h"
#include "support/object_names.h"

namespace canopy {

class MountObjectTest : public MountTest {
 protected:
  // The latest generation.
  std::filesystem::path find_object(const std::filesystem::path& file) const {
    const std::string name =
        std::filesystem::directory_iterator(get_data_directory())->path().filename();
    const fuse::DataDirectory data(get_data_directory(),
                                   std::stoull(name.substr(name.find('-') + 1), nullptr, 16));
    std::filesystem::path path =
        data.find_object_path(find_object_name(data, read_attributes(file).st_ino));
    if (path.empty()) throw std::runtime_error(file.native() + " has no object");
    return path;
  }

  bool has_library_size(const std::string& path, size_t size) const {
    return check_canopy({"fs", "stat", "--json", path}).find(fmt::format("\"size\":{},", size)) !=
           std::string::npos;
  }
};

}  // namespace canopy

// A path that shares the storage of its prefix with other paths.
#pragma once

#include <memory>
#include <string>

namespace canopy {

// A traversal that stored whole paths would need memory for its entries times their depth. Copies
// are cheap. Paths with a common prefix must be used by one thread.
class SharedPath {
 public:
  explicit SharedPath(std::string top_path);
  SharedPath(const SharedPath& directory, std::string name);

  // Takes time in proportion to the depth.
  std::string build_string() const;

 private:
  struct Component;
  std::shared_ptr<Component> last_component_;
};

}  // namespace canopy

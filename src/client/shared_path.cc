#include "client/shared_path.h"

#include <utility>
#include <vector>

#include "client/path.h"

namespace canopy {

struct SharedPath::Component {
  Component(std::shared_ptr<Component> directory, std::string component_name)
      : parent(std::move(directory)), name(std::move(component_name)) {}
  // Iterative, because the depth is unbounded.
  ~Component() {
    while (parent.use_count() == 1) parent = std::exchange(parent->parent, nullptr);
  }

  std::shared_ptr<Component> parent;
  std::string name;
};

SharedPath::SharedPath(std::string top_path)
    : last_component_(std::make_shared<Component>(nullptr, std::move(top_path))) {}

SharedPath::SharedPath(const SharedPath& directory, std::string name)
    : last_component_(std::make_shared<Component>(directory.last_component_, std::move(name))) {}

std::string SharedPath::build_string() const {
  std::vector<std::string_view> names;
  const Component* component = last_component_.get();
  for (; component->parent; component = component->parent.get()) names.push_back(component->name);
  std::string path = component->name;
  for (; !names.empty(); names.pop_back()) append_component(path, names.back());
  return path;
}

}  // namespace canopy

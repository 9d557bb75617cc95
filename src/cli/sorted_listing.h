// The entries of one directory, in a form in which millions are cheap to hold and to sort.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <string>
#include <vector>

#include "canopy/types.h"

namespace canopy {

class SortedListing {
 public:
  // Drops the handles.
  void add_entries(const std::vector<DirectoryEntry>& entries);
  // In the byte order of the names.
  void visit_entries(absl::FunctionRef<void(const DirectoryEntry&)> visit) const;

 private:
  std::deque<std::string> encoded_pages_;
  size_t entry_count_ = 0;
};

}  // namespace canopy

// Decodes the result of a ScanSlice.
#pragma once

#include <absl/functional/function_ref.h>

#include "model/query_messages.h"

namespace canopy {

// Every method throws DecodeError.
class SliceReader {
 public:
  explicit SliceReader(std::string_view value);

  const SliceResult& get_result() const { return result_; }
  // Appends the names from the slice's directory to directory `index`, each followed by a slash.
  void append_relative_path(uint64_t index, std::string& path) const;
  std::string build_relative_path(uint64_t index) const {
    std::string path;
    append_relative_path(index, path);
    return path;
  }
  // Requires index > 0.
  const SliceDirectory& get_directory(uint64_t index) const;
  void visit_matches(bool has_attributes,
                     absl::FunctionRef<void(const SliceMatch&, const Attributes&)> visit) const;

 private:
  SliceResult result_;
};

}  // namespace canopy
